import { useLayoutEffect } from "./vendor/hooks.js";
import { live, trainStaleness } from "./live.js";
import { Panel, html, rounded, useRef, useState } from "./ui.js";

const MASK_COLOUR = 0xff3a2d23; // As ABGR.
const LOG_DECADES = 2;
const STEPS = 8192; // Enough that the log scale skips no colour.

// From dark to light, evenly spaced, so that it also reads in grey.
const STOPS = [
  [2, 2, 12],
  [60, 16, 104],
  [140, 40, 112],
  [216, 78, 70],
  [250, 158, 30],
  [252, 252, 180],
];
const GRADIENT = `linear-gradient(to top, ${STOPS.map((stop) => `rgb(${stop})`)})`;
const PALETTE = Uint32Array.from({ length: 256 }, (_, level) => {
  const place = (level / 255) * (STOPS.length - 1);
  const index = Math.min(Math.floor(place), STOPS.length - 2);
  const [r, g, b] = STOPS[index].map(
    (from, i) => from + (STOPS[index + 1][i] - from) * (place - index),
  );
  return (255 << 24) | (b << 16) | (g << 8) | r;
});

// The share of the colour scale at a share of the range, and its inverse.
const GAIN = 10 ** LOG_DECADES - 1;
const shade = (share, log) => (log ? Math.log10(1 + GAIN * share) / LOG_DECADES : share);
const unshade = (height, log) => (log ? (10 ** (LOG_DECADES * height) - 1) / GAIN : height);

const isRaw = (image) => image?.unit !== "photons";

// The top follows the bright frames at once and sinks slowly, so that blanks look dark.
function autoRange(image, before) {
  const sample = image.pixels.filter((value, at) => at % 7 === 0 && !Number.isNaN(value)).sort();
  const quantile = (share) => sample[Math.floor(share * (sample.length - 1))] ?? 0;
  if (isRaw(image)) return { low: quantile(0.005), high: quantile(0.995) + 1, raw: true };
  const high = Math.max(quantile(0.998), 0.5);
  return { low: 0, high: before && !before.raw ? Math.max(high, 0.98 * before.high) : high };
}

function paint(canvas, image, { low, high }, log) {
  const colours = Uint32Array.from(
    { length: STEPS + 1 },
    (_, step) => PALETTE[Math.round(255 * shade(step / STEPS, log))],
  );
  const picture = new ImageData(image.width, image.height);
  const out = new Uint32Array(picture.data.buffer);
  image.pixels.forEach((value, at) => {
    const share = Math.min(Math.max((value - low) / (high - low), 0), 1);
    out[at] = Number.isNaN(value) ? MASK_COLOUR : colours[Math.round(STEPS * share)];
  });
  canvas.width = image.width;
  canvas.height = image.height;
  canvas.getContext("2d").putImageData(picture, 0, 0);
  canvas.dataset.train = image.train_id;
}

export function DetectorImage() {
  const image = live.image;
  const canvas = useRef(null);
  const auto = useRef({});
  const [log, setLog] = useState(false);
  const [top, setTop] = useState("");
  if (image && auto.current.image !== image) {
    auto.current = { image, range: autoRange(image, auto.current.range) };
  }
  const range = { low: 0, high: 1, ...auto.current.range };
  if (Number(top) > range.low) range.high = Number(top);
  useLayoutEffect(() => {
    if (image) paint(canvas.current, image, range, log);
  }, [image, log, top]);

  const ticks = [1, 0.75, 0.5, 0.25, 0].map((height) =>
    rounded(range.low + (range.high - range.low) * unshade(height, log)),
  );
  const kind = isRaw(image) ? "raw" : image.hit ? "hit" : "no hit";
  const note = image && `train ${image.train_id} · frame ${image.position} · ${kind}`;
  const unit = isRaw(image) ? "raw ADU (no dark run applies)" : "photons per pixel";
  return html`<${Panel} id="image" title="Detector" note=${note} stale=${trainStaleness(image)}>
    <div class="picture">
      <div class="frame">
        <canvas ref=${canvas} role="img" aria-label="The brightest frame of the newest train"></canvas>
        ${!image && html`<p class="empty">No train has arrived yet.</p>`}
      </div>
      <div class="bar" style=${{ background: GRADIENT }}></div>
      <div class="ticks">${ticks.map((tick) => html`<span>${image && tick}</span>`)}</div>
    </div>
    <div class="controls">
      <span class="muted grow">${image && unit}${image?.bin > 1 && `, binned ${image.bin}×${image.bin}`}</span>
      <label><input type="checkbox" checked=${log} onChange=${() => setLog(!log)} /> log</label>
      <label>max <input class="short" placeholder="auto" value=${top} onInput=${(e) => setTop(e.target.value)} /></label>
    </div>
  <//>`;
}
