import { isRaw } from "./colours.js";
import { ImagePanel } from "./image.js";
import { live, trainStaleness } from "./live.js";
import { html } from "./ui.js";

function describe(image) {
  const kind = isRaw(image) ? "raw" : (image.reason ?? (image.hit ? "hit" : "no hit"));
  const spots = image.spots?.length ? ` · spots: ${image.spots.length}` : "";
  const pulse = image.pulse_id === image.position ? "" : `, pulse ${image.pulse_id}`;
  return {
    note: `train ${image.train_id} · frame ${image.position}${pulse} · ${kind}${spots}`,
    unit: isRaw(image) ? "raw ADU (no dark run applies)" : "photons per pixel",
  };
}

export const DetectorImage = () =>
  html`<${ImagePanel} id="image" title="Detector" modular newest=${live.image} describe=${describe}
    whole=${{ path: "frame", query: { train: live.image?.train_id } }} stale=${trainStaleness(live.image)} />`;
