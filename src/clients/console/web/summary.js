// What a run is, whether its data is still there, and how to get it.

import { LabelEditor } from "./labels.js";
import { live } from "./live.js";
import { useRead } from "./reads.js";
import { Panel, clock, count, html, useState } from "./ui.js";

const MOST_PROBLEMS = 50;

// Returns its tone and its words.
function safetyOf({ trains, freed_trains, unreadable_trains, unprotected_trains, redundancy, survives, silent, problems }, run) {
  const soFar = run.state === "finished" ? "" : " so far";
  const all = `${count(trains)} saved trains${soFar}`;
  const absent = silent && ` No answer from ${silent}.`;
  const freed = freed_trains ? ` The hall no longer has ${count(freed_trains)}, and keeps no copy of them outside the archive.` : "";
  const where = freed && " from this control node";
  if (unreadable_trains) return ["bad", `${count(unreadable_trains)} of ${all} cannot be read${where}.${freed}${absent}`];
  if (unprotected_trains) return ["warn", `${count(unprotected_trains)} of ${all} ${survives ? `survive only the loss of ${survives}` : "would not survive the loss of another storage node"}.${freed}${absent}`];
  if (problems.length) return ["bad", `Its files have problems: ${problems[0]}.${freed}${absent}`];
  if (trains === 0) return ["muted", `It has no saved trains${soFar}.`];
  if (freed) return ["warn", `All ${all} were found.${freed}`];
  if (!redundancy) return ["warn", `All ${all} are on disk, with no redundancy.`];
  return ["good", `All ${all} are on disk, and survive the loss of ${survives}.`];
}

// Returns whether the run's data is known to be whole, and an element that says more.
export function useSafety(run) {
  const [clicks, setClicks] = useState(0);
  const storage = live.nodes?.nodes.filter(({ role }) => role === "storage") ?? [];
  const troubles = storage.filter(({ state, restarts, warnings }) => state !== "up" || restarts > 0 || warnings.length > 0);
  const version = [clicks, run.state, run.damaged, run.damaged_trains, ...troubles.map((it) => [it.name, it.state, it.restarts, it.warnings.length])].join();
  const read = useRead("run/safety", { run: run.run }, { version, every: 60, patience: 300 });
  const { error } = read;
  // Good news holds only until something happens to storage.
  const data = read.version === version || read.data?.problems.length > 0 ? read.data : undefined;
  const [tone, words] = error ? ["warn", `Its files could not be checked: ${error}`] : data ? safetyOf(data, run) : ["muted", "Looking for its files…"];
  const problems = data?.problems ?? [];
  return [
    !error && data?.problems.length === 0,
    html`<p id="safety" class=${tone}><b>${words}</b> ${data && !error && `Checked at ${clock(data.checked_at)}. `}<button class="link" onClick=${() => setClicks(clicks + 1)}>Check again</button></p>
      ${problems.length > 0 && html`<details><summary>${count(problems.length)} problems</summary><pre>${problems.slice(0, MOST_PROBLEMS).join("\n")}</pre></details>`}`,
  ];
}

export const Summary = ({ run, safety, stale }) =>
  html`<${Panel} id="summary" title=${`Run ${run.run}`} note=${run.state} stale=${stale}>
    <div class="scroll">
      ${safety}
      ${run.warnings.map((warning) => html`<p class="warn">${warning}</p>`)}
      <details><summary>Summary</summary><pre>${run.text}</pre></details>
      <p class="muted">To get its files: <code>trainline fetch ${run.run} FOLDER</code>${" "}
        To check every byte: <code>trainline verify ${run.run}</code></p>
    </div>
    <${LabelEditor} run=${run} />
  <//>`;
