import { render } from "./vendor/preact.js";
import { Alarms, alarms, alarmsKnown } from "./alarms.js";
import { DevicesPage } from "./devices.js";
import { DetectorImage } from "./image.js";
import { LedgerPage } from "./ledger.js";
import { cutOff, follow, hallNow, live, silence } from "./live.js";
import { Pipeline } from "./pipeline.js";
import { RunControl, catalogStaleness } from "./run.js";
import { HitRate, Results, Strip, Throughput } from "./trains.js";
import { clock, count, html, span } from "./ui.js";

const Overview = () => html`<main class="overview">
  <${DetectorImage} />
  <div class="column"><${HitRate} /><${Throughput} /></div>
  <div class="column"><${RunControl} /><${Results} /><${Alarms} /></div>
  <${Strip} />
  <${Pipeline} />
</main>`;

const PAGES = [
  { name: "overview", title: "Overview", Page: Overview },
  { name: "ledger", title: "Ledger", Page: LedgerPage },
  { name: "devices", title: "Devices", Page: DevicesPage },
];

// The address ends in #PAGE or #PAGE/CHOSEN.
function route() {
  const [name, ...rest] = location.hash.slice(1).split("/");
  const page = PAGES.find((it) => it.name === name) ?? PAGES[0];
  try {
    return [page, decodeURIComponent(rest.join("/"))];
  } catch {
    return [page, rest.join("/")];
  }
}

function Badges() {
  const run = live.trains?.run;
  const { all, total } = alarms();
  if (cutOff() || !live.trains) return null;
  const state = catalogStaleness()
    ? "Run state unknown"
    : run && run.state !== "finished"
      ? `Run ${run.run} ${run.state}`
      : "Not recording";
  return html`<span class="badge ${state.endsWith(` ${run?.run} recording`) ? "recording" : ""}">${state}</span>
    ${
      (total > 0 || alarmsKnown()) &&
      html`<a href="#overview" class="badge alarm-${all[0]?.tone}">${total ? count(total) : "No"} alarm${total === 1 ? "" : "s"}</a>`
    }`;
}

function CutOff() {
  const others = (live.nodes?.consoles ?? []).filter(({ url }) => url !== `${location.origin}/`);
  return html`<p id="cut-off" role="alert">
    No word from this control node for ${span(silence())}. Nothing on this page is current.
    ${others.map(({ name, url }) => html` <a href=${url + location.hash}>Try ${name}</a>`)}
  </p>`;
}

function App() {
  const [page, chosen] = route();
  return html`<nav>
      <h1>Trainline</h1>
      ${PAGES.map((it) => html`<a href="#${it.name}" class="tab ${it === page ? "chosen" : ""}">${it.title}</a>`)}
      <span class="grow"></span>
      <${Badges} />
      <time>${clock(hallNow())}</time>
    </nav>
    ${cutOff() && html`<${CutOff} />`}
    <${page.Page} chosen=${chosen} />`;
}

function draw() {
  document.body.classList.toggle("cut-off", cutOff());
  render(html`<${App} />`, document.body);
}
addEventListener("hashchange", draw);
follow(draw);
