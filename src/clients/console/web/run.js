import { bound, change, link, retire, ticked } from "./address.js";
import { useCommands } from "./commands.js";
import { LabelInputs, labelsIn, labelsOf } from "./labels.js";
import { hallNow, live, staleness } from "./live.js";
import { useRead } from "./reads.js";
import { ForOperators } from "./session.js";
import { Figure, Panel, WHOLE_NUMBER, bytes, count, html, span, useState } from "./ui.js";

export function catalogStaleness() {
  return (
    staleness("trains") || (live.trains?.in_contact === false ? "no quorum of control nodes" : "")
  );
}

export const modeOf = (run) =>
  run.dark ? "dark" : run.processing + ({ hits: ", hits only", spots: ", spots", none: ", no frames" }[run.keep] ?? "") + (run.integration ? ", I(q)" : "") + (run.pulses ? `, ${run.frames_per_train} pulses` : "");

export const sourceGapsOf = (run) =>
  Object.entries(run.missing_sources).map(([source, trains]) => `${count(trains)} trains lack ${source}`).join(", ");

// A run keeps its frames by one rule.
const rule = (name, other) => ({ ...ticked(name), onChange: ({ target }) => change({ [name]: target.checked, [other]: false }) });

async function start(event, send, refuse) {
  event.preventDefault();
  const form = new FormData(event.target);
  if (form.has("hits") && form.has("spots")) return refuse("run", "Start", "choose hits or spots, not both");
  const mode = form.get("mode");
  const request = {
    trains: form.get("trains") === "" ? null : Number(form.get("trains")),
    dark: mode === "dark",
    processing: mode === "dark" || mode === "" ? null : mode,
    keep: form.has("spots") ? "spots" : form.has("hits") ? "hits" : "all",
    pulses: form.get("pulses").trim() || null,
    cells: form.get("cells").trim() || null,
    ...labelsIn(form),
  };
  const describe = (run) => `Run ${run.run} started.`;
  const started = await send("run/start", request, { name: "Start", target: "run", describe });
  // A second dark run, taken with the beam on, would spoil the constants.
  if (started && request.dark) retire("mode", "dark");
}

// Enter ends a label. It does not start a run.
const ignoreEnter = (event) => event.key === "Enter" && event.preventDefault();

// A dark run can have all its trains, and still be of no use.
function DarkWarnings({ run }) {
  const { data, error } = useRead("run", { run }, { every: 2 });
  const warnings = data?.warnings ?? [error ? `Whether it is used is unknown: ${error}` : "Asking whether it is used…"];
  return html`<div id="dark-warnings">${warnings.map((warning) => html`<p class=${data || error ? "warn" : "muted"}>${warning}</p>`)}</div>`;
}

export function RunControl() {
  const run = live.trains?.run;
  const recording = run?.state === "recording";
  const [outcome, send, refuse] = useCommands();
  // The run whose stop awaits a second click.
  const [armed, setArmed] = useState(null);
  const confirming = recording && armed === run.run;
  function stop() {
    setArmed(confirming ? null : run.run);
    const describe = (it) => (it.run ? `Run ${it.run} stopped.` : "No run was recording.");
    if (confirming) send("run/stop", { run: armed }, { name: "Stop", target: "run", describe });
  }

  const total = run?.last_train != null ? ` of ${count(Math.floor((run.last_train - run.first_train) / run.train_id_step) + 1)}` : "";
  const elapsed = recording ? ` for ${span(Math.max(0, hallNow() - run.first_trigger_at))}` : "";
  const ending = run?.end_label ? `, ${run.end_label}` : "";
  const newest = live.trains?.newest_run;
  const absence = live.trains && (catalogStaleness() ? "unknown" : newest ? "deleted" : "none yet");
  const note = run ? `${modeOf(run)} · ${run.state}${elapsed}${ending}` : absence;
  return html`<${Panel} id="run" title=${`Run ${newest || ""}`} note=${note} stale=${catalogStaleness()}>
    <div class="figures">
      <${Figure} label=${`complete${total}`} value=${count(run?.complete ?? 0)} />
      <${Figure} label="partial" value=${count(run?.partial ?? 0)} tone=${run?.partial ? "warn" : ""} />
      <${Figure} label="lost" value=${count(run?.lost ?? 0)} tone=${run?.lost ? "bad" : ""} />
      <${Figure} label="stored" value=${bytes(run?.stored_bytes ?? 0)} />
    </div>
    ${run?.damaged && html`<a id="damaged" class="bad" href=${link("ledger", run.run, { losses: true })}><b>Damaged: storage has lost saved data of this run</b></a>`}
    ${run && sourceGapsOf(run) && html`<p id="source-gaps" class="warn">${sourceGapsOf(run)}</p>`}
    ${run && labelsOf(run) && html`<p id="run-labels">${labelsOf(run)}</p>`}
    ${run?.dark && run.state === "finished" && html`<${DarkWarnings} run=${run.run} />`}
    <div id="room" class="muted">Room on disk: ${live.nodes?.recording_left ? `about ${live.nodes.recording_left} of recording` : "unknown"}</div>
    <${ForOperators}>
      <h3>Next run</h3>
      <div class="rows" onKeyDown=${ignoreEnter}><${LabelInputs} form="new-run" attributes=${bound}>
        <input name="pulses" form="new-run" placeholder="pulses" title="Such as 0-124/4" aria-label="Pulse IDs; empty for full trains" ...${bound("pulses")} />
        <input name="cells" form="new-run" placeholder="cells" title="Such as 1-32" aria-label="The pulses' memory cells; empty for the usual ones" ...${bound("cells")} /><//></div>
      <form id="new-run" class="controls" onSubmit=${(event) => start(event, send, refuse)}>
        <input name="trains" placeholder="trains" aria-label="Trains; empty for a run until stopped" ...${WHOLE_NUMBER} ...${bound("trains")} />
        <select name="mode" aria-label="Processing" ...${bound("mode")}>
          <option value="">default</option>
          ${["raw", "offset", "photons", "dark"].map((mode) => html`<option value=${mode}>${mode}</option>`)}
        </select>
        <label title="Keep only the frames with enough lit pixels"><input name="hits" ...${rule("hits", "spots")} /> hits</label>
        <label class="grow" title="Keep the frames with Bragg spots instead, and 1% of all"><input name="spots" ...${rule("spots", "hits")} /> spots</label>
        <button id="start" class="primary" disabled=${recording}>Start</button>
        <button id="stop" type="button" class=${confirming ? "danger" : ""} disabled=${!recording}
          onClick=${stop} onBlur=${() => setArmed(null)}>${confirming ? "Confirm" : "Stop"}</button>
      </form>
    <//>
    ${outcome}
  <//>`;
}
