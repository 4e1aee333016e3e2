// What the trains showed, and what became of them.

import { useLayoutEffect } from "./vendor/hooks.js";
import { setting } from "./address.js";
import { useCommands } from "./commands.js";
import { live, staleness, trainStaleness } from "./live.js";
import { Legend, Plot } from "./plot.js";
import { catalogStaleness } from "./run.js";
import { ForOperators } from "./session.js";
import { Figure, Panel, bytes, html, numberIn, rounded, span, useRef } from "./ui.js";

// Each outcome has a height as well as a colour, for those who cannot tell the colours apart.
const CELLS = {
  C: { label: "complete", colour: "#3fb6a8", height: 0.5 },
  S: { label: "lacks a source", colour: "#e98ac4", height: 0.62 },
  P: { label: "partial", colour: "#f0b34b", height: 0.75 },
  L: { label: "lost", colour: "#ff5d5d", height: 1 },
  w: { label: "on its way", colour: "#8ea8ff", height: 0.3 },
  "?": { label: "see the ledger", colour: "#6b7a8d", height: 0.5 },
  ".": { label: "no run", colour: "#2c3848", height: 0.12 },
};

export function Strip() {
  const strip = live.trains?.strip;
  const canvas = useRef(null);
  useLayoutEffect(() => {
    if (!strip) return;
    const width = (canvas.current.width = canvas.current.clientWidth);
    const height = (canvas.current.height = canvas.current.clientHeight);
    const context = canvas.current.getContext("2d");
    const step = width / strip.cells.length;
    // Losses go on top, so that a narrow screen cannot hide one.
    for (const letter of ".?CwSPL") {
      const cell = CELLS[letter];
      context.fillStyle = cell.colour;
      for (let at = -1; (at = strip.cells.indexOf(letter, at + 1)) >= 0;) {
        context.fillRect(
          Math.floor(at * step),
          height * (1 - cell.height),
          Math.max(1, Math.floor(step) - 1),
          height,
        );
      }
    }
  }, [strip]);
  const keys = Object.values(CELLS).map(
    ({ label, colour }) =>
      html`<span class="key"><i style=${{ background: colour }}></i>${label}</span>`,
  );
  const title = `Trains of the last ${span(strip?.seconds ?? 60)}`;
  return html`<${Panel} id="strip" title=${title} note=${keys} stale=${catalogStaleness()}>
    <canvas ref=${canvas} role="img" aria-label=${title} data-first=${strip?.first_train} data-cells=${strip?.cells}></canvas>
  <//>`;
}

// Below 1 Hz most seconds have no train, so each shows the mean of the period that ends with it.
function overPeriods(column) {
  const seconds = Math.ceil(live.trains.period_s);
  return column.map((_, at) => {
    const known = column.slice(Math.max(0, at + 1 - seconds), at + 1).filter((value) => value != null);
    return known.length ? known.reduce((sum, value) => sum + value) / known.length : null;
  });
}

// The plots start a minute wide, and widen to five as figures come in.
function columns(...names) {
  const series = live.trains?.series;
  if (!series) return [[], ...names.map(() => [])];
  const length = series.hit_rate.length;
  const known = series.hit_rate.findIndex(
    (rate, at) => rate != null || series.raw_bytes[at] != null,
  );
  const from = known < 0 ? length - 60 : Math.min(known, length - 60);
  const times = series.hit_rate.map((_, at) => series.first_second + at);
  return [times, ...names.map((name) => overPeriods(series[name] ?? series.phases_ms[name]))].map((column) => column.slice(from));
}

const latest = (column) => column.slice(-5).findLast((value) => value != null);
const percent = (share) => (share == null ? "–" : `${rounded(100 * share)}%`);
const rate = (number) => (number == null ? "–" : `${bytes(number)}/s`);
const second = () => Math.floor(live.trains?.time ?? 0);

const wantsSpots = (train) => (train?.run ? train.keep === "spots" : setting("spots") !== "");

export function HitRate() {
  const data = columns("hit_rate");
  const train = live.trains?.live;
  const rule = wantsSpots(train) && !train?.run ? "by lit pixels: spots are counted only in a run · " : "";
  const note =
    train?.corrected === false ? "needs a dark run" : html`${rule}<b>${percent(latest(data[1]))}</b>`;
  return html`<${Panel} id="hits" title="Hit rate" note=${note} stale=${staleness("trains") || trainStaleness(train)}>
    <${Plot} data=${data} version=${live.trains} labels=${["hit rate"]} format=${percent} fromZero=${0.01} />
  <//>`;
}

export function Throughput() {
  const data = columns("raw_bytes", "stored_bytes");
  const labels = [
    html`read out <b>${rate(latest(data[1]))}</b>`,
    html`stored <b>${rate(latest(data[2]))}</b>`,
  ];
  return html`<${Panel} id="throughput" title="Throughput" note=${html`<${Legend} labels=${labels} />`} stale=${catalogStaleness()}>
    <${Plot} data=${data} version=${second()} labels=${labels} format=${rate} fromZero=${1e6} />
  <//>`;
}

const PHASES = ["saved", "offer", "transfer", "processing", "storage", "verdict"];
const time = (ms) => (ms == null ? "–" : ms < 1000 ? `${rounded(ms)} ms` : `${rounded(ms / 1000)} s`);

// Of each second's slowest train.
export function TimeToSaved() {
  const data = columns(...PHASES);
  const lately = data[1].slice(-3).filter((ms) => ms != null);
  const labels = [html`<b>${time(lately.length ? Math.max(...lately) : latest(data[1]))}</b>`, ...PHASES.slice(1)];
  return html`<${Panel} id="phases" title="Time to saved" note=${html`<${Legend} labels=${labels} />`} stale=${catalogStaleness()}>
    <${Plot} data=${data} version=${second()} labels=${labels} format=${time} fromZero=${50} />
  <//>`;
}

// An empty field shows the threshold that the newest train had, and leaves it as it is.
function Thresholds({ tuning, ofSpots }) {
  const [outcome, send, refuse] = useCommands();
  async function apply(event) {
    event.preventDefault();
    const form = event.target;
    const given = [...new FormData(form)].filter(([, text]) => text.trim() !== "");
    const unclear = given.find(([, text]) => !Number.isFinite(numberIn(text)));
    if (unclear) return refuse("tune", "Tune", `"${unclear[1]}" is no clear number; write it like 1.5 or 1500`);
    const request = Object.fromEntries(given.map(([name, text]) => [name, numberIn(text)]));
    const describe = (it) =>
      (ofSpots
        ? `${it.min_spots} spots of ${it.spot_pixels} pixels, sigma ${it.spot_sigma}, dispersion ${it.spot_dispersion}`
        : `Lit ${it.lit_photons}, hit ${it.hit_percent}%`) + `, from train ${it.from_train}.`;
    if (await send("tune", request, { name: "Tune", describe })) form.reset();
  }
  const field = (name) =>
    html`<input name=${name} class="short" inputmode="decimal" autocomplete="off" placeholder=${tuning?.[name]} />`;
  return html`<${ForOperators}>
      <form class="controls ${ofSpots ? "wrapping" : ""}" onSubmit=${apply}>
        ${
          ofSpots
            ? html`<label key="spots" title="A hit has at least this many">spots ${field("min_spots")}</label>
              <label key="pixels" title="A spot has at least this many pixels">px ${field("spot_pixels")}</label>
              <label key="sigma" title="Each is this far above its background">σ ${field("spot_sigma")}</label>
              <label key="dispersion" class="grow" title="The variance around them is this far above shot noise">disp. ${field("spot_dispersion")}</label>`
            : html`<label title="A pixel is lit above this">lit ${field("lit_photons")} photons</label>
              <label class="grow" title="A frame is a hit if more of its pixels are lit">hit ${field("hit_percent")} %</label>`
        }
        <button id="tune">Tune</button>
      </form>
    <//>
    ${outcome}`;
}

export function Results() {
  const train = live.trains?.live;
  const stages = Object.entries(train?.stages ?? {}).map(([name, stage]) => ({ name, ...stage }));
  const longest = Math.max(0, ...stages.map(({ values }) => values.length));
  const places = Array.from({ length: longest }, (_, at) => at);
  const curves = [places, ...stages.map(({ values }) => places.map((at) => values[at] ?? null))];
  const names = stages.map(({ name, state }) => (state === "done" ? name : `${name} (${state})`));
  const missing = train?.missing_modules ?? [];
  const note = train && `${train.train_id}${train.run ? "" : " · not recorded"}`;
  return html`<${Panel} id="results" title="Newest train" note=${note} stale=${trainStaleness(train)}>
    <div class="figures">
      <${Figure} label="modules" value=${train?.modules ?? "–"} />
      ${missing.length > 0 && html`<${Figure} label="modules left out" value=${missing.length} tone="warn" />`}
      ${train?.clipped > 0 && html`<${Figure} label="saturated" value=${train.clipped} tone="warn" />`}
      <${Figure} label=${train?.corrected ? `hits in ${train.frames}` : "hits"} value=${train?.hits ?? "–"} />
      <${Figure} label="photons/frame" value=${rounded(train?.intensity)} />
      ${Object.entries(train?.regions ?? {}).map(([name, sum]) => html`<${Figure} label=${name} value=${rounded(sum)} />`)}
    </div>
    <${Thresholds} tuning=${train?.tuning} ofSpots=${wantsSpots(train)} />
    ${
      stages.length > 0 &&
      html`<div class="muted"><${Legend} labels=${names} /></div>
      <${Plot} data=${curves} version=${train.train_id} labels=${names} time=${false} />`
    }
  <//>`;
}
