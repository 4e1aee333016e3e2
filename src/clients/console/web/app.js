import { render } from "./vendor/preact.js";
import { here, link } from "./address.js";
import { Alarms, alarms, alarmsKnown } from "./alarms.js";
import { DevicesPage } from "./devices.js";
import { DetectorImage } from "./detector.js";
import { LedgerPage } from "./ledger.js";
import { cutOff, follow, hallNow, live, silence } from "./live.js";
import { Pipeline } from "./pipeline.js";
import { RunControl, catalogStaleness } from "./run.js";
import { LoggedOut, OtherConsole, Rank, followSession, isLoggedOut } from "./session.js";
import { HitRate, Results, Strip, Throughput, TimeToSaved } from "./trains.js";
import { clock, count, html, span } from "./ui.js";

const Overview = () => html`<main class="overview">
  <${DetectorImage} />
  <div class="column"><${Alarms} /><${HitRate} /><${Throughput} /><${TimeToSaved} /></div>
  <div class="column"><${RunControl} /><${Results} /></div>
  <${Strip} />
  <${Pipeline} />
</main>`;

const PAGES = [
  { name: "overview", title: "Overview", Page: Overview },
  { name: "ledger", title: "Ledger", Page: LedgerPage },
  { name: "devices", title: "Devices", Page: DevicesPage },
];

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
      html`<a href=${link("overview")} class="badge alarm-${all[0]?.tone}">${total ? count(total) : "No"} alarm${total === 1 ? "" : "s"}</a>`
    }`;
}

function CutOff() {
  if (isLoggedOut()) {
    return html`<p id="cut-off" class="banner" role="alert">The live view needs a new login. Nothing on this page is current.</p>`;
  }
  const others = (live.nodes?.consoles ?? []).filter(({ url }) => url !== `${location.origin}/`);
  return html`<p id="cut-off" class="banner" role="alert">
    No word from this control node for ${span(silence())}. Nothing on this page is current.
    ${others.map((other) => html`<${OtherConsole} ...${other} />`)}
  </p>`;
}

function App() {
  const { page: name, chosen } = here();
  const page = PAGES.find((it) => it.name === name) ?? PAGES[0];
  return html`<nav>
      <h1>Trainline</h1>
      ${PAGES.map((it) => html`<a href=${link(it.name)} class="tab ${it === page ? "chosen" : ""}">${it.title}</a>`)}
      <span class="grow"></span>
      <${Badges} />
      <${Rank} />
      <time>${clock(hallNow())}</time>
    </nav>
    <${LoggedOut} />
    ${cutOff() && html`<${CutOff} />`}
    <${page.Page} chosen=${chosen} />`;
}

function draw() {
  document.body.classList.toggle("cut-off", cutOff());
  render(html`<${App} />`, document.body);
}
addEventListener("hashchange", draw);
follow(draw);
followSession();
