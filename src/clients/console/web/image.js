// A live picture, to point at, zoom and hold.

import { useLayoutEffect, useMemo } from "./vendor/hooks.js";
import { bound, setting, ticked } from "./address.js";
import { GRADIENT, autoRange, coloured, unshade } from "./colours.js";
import { WHOLE_VIEW, moduleMiddles, moved, pixelAt, placing, spotPlaces, zoomed } from "./placing.js";
import { useRead } from "./reads.js";
import { Panel, html, numberIn, rounded, useRef, useState } from "./ui.js";

function draw(canvas, image, colours, view, labelled, ringed) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  canvas.dataset.train = image.train_id;
  const { scale, left, top } = placing(image, view, canvas);
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.imageSmoothingEnabled = scale < 1;
  context.drawImage(colours, left, top, image.width * scale, image.height * scale);
  const rings = ringed ? spotPlaces(image) : [];
  canvas.dataset.spots = rings.length;
  context.strokeStyle = "#ff5ad1";
  for (const { x, y } of rings) {
    context.beginPath();
    context.arc(left + x * scale, top + y * scale, Math.max(4, (4 * scale) / image.bin), 0, 2 * Math.PI);
    context.stroke();
  }
  if (!labelled) return;
  Object.assign(context, { font: "12px system-ui", textAlign: "center", textBaseline: "middle", fillStyle: "#fff", strokeStyle: "#000", lineWidth: 3 });
  for (const { module, x, y } of moduleMiddles(image)) {
    context.strokeText(module, left + x * scale, top + y * scale);
    context.fillText(module, left + x * scale, top + y * scale);
  }
}

function pixelText({ module, row, col, value }, bin, modular) {
  const amount = Number.isNaN(value) ? "no value" : +value.toPrecision(6);
  const mean = bin > 1 ? ` (mean of ${bin}×${bin})` : "";
  return `${modular ? `module ${module}, ` : ""}row ${row}, column ${col}: ${amount}${mean}`;
}

// `newest` is the live picture, which may be binned, and `whole` the path and query that give it
// with all its pixels. `describe` gives a picture's note and unit. The names of its settings in the
// address start with `prefix`. A `modular` picture has modules to name.
export function ImagePanel({ newest, whole, describe, prefix = "", modular, stale, ...panel }) {
  const canvas = useRef(null);
  const auto = useRef({});
  const [held, setHeld] = useState(null);
  const [view, setView] = useState(WHOLE_VIEW);
  const [pointer, setPointer] = useState(null);
  const { data: unbinned, error } = useRead(held?.image.bin > 1 && held.whole.path, held?.whole.query);
  // The console gives its newest picture if it no longer has the held one, which then stays binned.
  const isHeld = unbinned && ["train_id", "number"].every((name) => unbinned[name] === held.image[name]);
  const image = isHeld ? unbinned : (held?.image ?? newest);
  const hold = () => setHeld(held ?? { image, whole });

  const log = setting(`${prefix}log`) !== "";
  if (image && auto.current.image !== image) {
    auto.current = { image, range: autoRange(image, auto.current.range) };
  }
  const range = { low: 0, high: 1, ...auto.current.range };
  const top = numberIn(setting(`${prefix}max`));
  if (top > range.low) range.high = top;
  const colours = useMemo(() => image && coloured(image, range, log), [image, log, top]);
  const labelled = modular && setting(`${prefix}numbers`) !== "";
  const ringed = setting(`${prefix}plain`) === "";
  const size = `${canvas.current?.clientWidth} ${canvas.current?.clientHeight}`;
  useLayoutEffect(() => {
    if (image) draw(canvas.current, image, colours, view, labelled, ringed);
  }, [colours, view, labelled, ringed, size]);

  const pointOf = (event) => ({ x: event.offsetX, y: event.offsetY });
  const gestures = image && {
    onWheel(event) {
      event.preventDefault();
      const factor = event.deltaY < 0 ? 1.5 : 1 / 1.5;
      if (factor > 1 && image.bin > 1) hold();
      setView((old) => zoomed(image, old, canvas.current, pointOf(event), factor));
    },
    onPointerMove(event) {
      setPointer(pointOf(event));
      if (event.buttons === 1) setView((old) => moved(image, old, canvas.current, event.movementX, event.movementY));
    },
    onPointerLeave: () => setPointer(null),
    onClick: hold,
    onDblClick: () => setView(WHOLE_VIEW),
  };
  function release() {
    setHeld(null);
    if (newest.bin > 1) setView(WHOLE_VIEW);
  }

  const { note, unit } = image ? describe(image) : {};
  const pixel = image && pointer && pixelAt(image, view, canvas.current, pointer);
  const binning = image?.bin > 1 ? `, binned ${image.bin}×${image.bin}` : "";
  const ticks = [1, 0.75, 0.5, 0.25, 0].map((height) =>
    rounded(range.low + (range.high - range.low) * unshade(height, log)),
  );
  return html`<${Panel} ...${panel} kind="image" stale=${held ? error : stale}
    note=${html`${held && html`<b class="warn">HELD </b>`}${note}`}>
    <div class="picture">
      <div class="frame">
        <canvas ref=${canvas} role="img" aria-label=${panel.title} ...${gestures}></canvas>
        ${!image && html`<p class="empty">No image has arrived yet.</p>`}
      </div>
      <div class="bar" style=${{ background: GRADIENT }}></div>
      <div class="ticks">${ticks.map((tick) => html`<span>${image && tick}</span>`)}</div>
    </div>
    <p class="readout ${pixel ? "" : "muted"}">${pixel ? pixelText(pixel, image.bin, modular) : image && `${unit}${binning}`}</p>
    <div class="controls">
      <button class="hold ${held ? "chosen" : ""}" disabled=${!image} onClick=${held ? release : hold}
        title="Scroll on the image to zoom, drag to move, and double-click to see all of it">${held ? "Go live" : "Hold"}</button>
      <span class="grow"></span>
      ${image?.spots && html`<label><input ...${ticked(`${prefix}plain`)} /> no rings</label>`}
      ${modular && html`<label><input ...${ticked(`${prefix}numbers`)} /> modules</label>`}
      <label><input ...${ticked(`${prefix}log`)} /> log</label>
      <label>max <input class="short" placeholder="auto" aria-invalid=${setting(`${prefix}max`) !== "" && !(top > range.low)} ...${bound(`${prefix}max`)} /></label>
    </div>
  <//>`;
}
