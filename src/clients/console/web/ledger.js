import { bound, change, link, setting } from "./address.js";
import { labelsOf } from "./labels.js";
import { live } from "./live.js";
import { useRead } from "./reads.js";
import { modeOf, sourceGapsOf } from "./run.js";
import { Summary, useSafety } from "./summary.js";
import { Panel, Table, WHOLE_NUMBER, bytes, count, dated, html, instant, useState, zone } from "./ui.js";

const TONES = { partial: "warn", lost: "bad", destroyed: "bad", "lacks a source": "warn" };
const fateOf = (row) =>
  row.destroyed_modules ? "destroyed" : row.outcome === "complete" && row.missing_sources ? "lacks a source" : row.outcome;
const gapsOf = (row) => row.missing_sources?.map(({ source, reason }) => ` ${source}: ${reason}.`);
const PAGE_ROWS = 200;

// A verdict says how a train was recorded. It is green only if the run's data is still `whole`.
function Rows({ run, whole }) {
  const losses = setting("losses") !== "";
  const before = setting("before");
  const [scrolled, setScrolled] = useState(false);
  const query = { run: run.run, ...(losses && { losses }), ...(before && { before }) };
  const ofSources = Object.values(run.sources ?? {}).flatMap((it) => [it.missing, it.damaged_trains]);
  // A search for losses reads the whole ledger, so it is repeated only when there are new ones.
  const version = [run.partial + run.lost + (losses ? 0 : run.complete), run.damaged_trains, ...ofSources].join();
  const { data: rows, error, failed } = useRead("ledger", query, { version, paused: scrolled });
  function goTo({ target }) {
    if (target.reportValidity()) change({ before: target.value && Number(target.value) + 1 }, run.run);
  }
  const oldest = rows?.at(-1)?.train_id;
  const more = oldest > run.first_train && (!losses || rows.length === PAGE_ROWS);
  const note = scrolled && run.state !== "finished" && "held while you scroll";
  return html`<${Panel} id="ledger" title=${`Ledger of run ${run.run}`} note=${note} stale=${!failed && error}>
    ${failed && html`<p id="no-ledger" class="bad"><b>${error}</b></p>`}
    <div class="controls">
      <label class="grow"><input id="losses" type="checkbox" checked=${losses}
        onChange=${() => change({ losses: !losses, before: "" })} /> only trains that lack something</label>
      <input placeholder="go to train ID" aria-label="Go to train ID" class="long" ...${WHOLE_NUMBER} onChange=${goTo} />
      <button disabled=${!before} onClick=${() => change({ before: "" })}>Newest</button>
      <button id="older" disabled=${!more} onClick=${() => change({ before: oldest }, run.run)}>Older</button>
    </div>
    <${Table} heads=${["Train", `Triggered (${zone(rows?.[0]?.triggered_at ?? run.first_trigger_at)})`, "Outcome", "Frames", "Stored", "Decided after", "Cause"]}
      onScroll=${({ target }) => setScrolled(target.scrollTop > 0)}>
      ${rows?.map(
        (row) => html`<tr key=${row.train_id}>
          <td>${row.train_id}</td>
          <td>${instant(row.triggered_at)}</td>
          <td class=${TONES[fateOf(row)] ?? (whole ? "good" : "muted")}>${fateOf(row)}</td>
          <td>${row.frames}</td>
          <td>${bytes(row.bytes)}</td>
          <td>${(row.decided_at - row.triggered_at).toFixed(2)} s</td>
          <td class="words">${fateOf(row) === "destroyed" && `storage has lost module ${row.destroyed_modules.join(", ")}. `}${row.outcome === "partial" && `lacks module ${row.missing_modules.join(", ")}: `}${row.reason}${gapsOf(row)}</td>
        </tr>`,
      )}
      ${rows?.length === 0 && html`<tr><td colspan="7" class="muted">No such trains.</td></tr>`}
    <//>
  <//>`;
}

function StoredRun({ run, stale }) {
  const [whole, safety] = useSafety(run);
  return html`<div class="column">
    <${Summary} run=${run} safety=${safety} stale=${stale} />
    <${Rows} run=${run} whole=${whole} />
  </div>`;
}

function Run({ number }) {
  const { data: run, error } = useRead("run", { run: number }, { every: 2 });
  if (run) return html`<${StoredRun} run=${run} stale=${error} />`;
  return html`<p id="no-run" class="empty">${error && `Cannot show run ${number}: ${error}.`}</p>`;
}

export function LedgerPage({ chosen }) {
  const words = setting("search").trim();
  const west = new Date().getTimezoneOffset();
  const { data: runs, error } = useRead("runs", { words, [west < 0 ? "east" : "west"]: Math.abs(west) }, { every: 2 });
  const shown = chosen || runs?.[0]?.run;
  const note = runs?.length === 0 && (words ? "none matches" : live.trains?.newest_run === 0 ? "none yet" : "none is stored");
  return html`<main class="split even">
    <${Panel} id="runs" title="Runs" note=${note} stale=${error}>
      <input id="search" type="search" placeholder="Search by label, number, date, mode or state" aria-label="Search"
        maxlength="200" ...${bound("search")} />
      <${Table} heads=${["Run", "Started", "Mode and state", "Complete", "Partial", "Lost", "Stored"]}>
        ${runs?.map(
          (run) => html`<tr key=${run.run} class=${run.run === Number(shown) ? "chosen" : ""}>
            <td><a href=${link("ledger", run.run, { before: "" })}>Run ${run.run}</a></td>
            <td class="words">${dated(run.first_trigger_at).replaceAll("-", "\u2011")}</td>
            <td class="words">${[modeOf(run), run.state, run.end_label].filter(Boolean).join(", ")}${run.damaged && html`, <b class="bad">damaged</b>`}${sourceGapsOf(run) && html`, <span class="warn">${sourceGapsOf(run)}</span>`}</td>
            <td>${count(run.complete)}</td>
            <td class=${run.partial ? "warn" : ""}>${count(run.partial)}</td>
            <td class=${run.lost ? "bad" : ""}>${count(run.lost)}</td>
            <td>${bytes(run.stored_bytes)}</td>
          </tr>
          ${labelsOf(run) && html`<tr key=${`${run.run} labels`} class="labels"><td></td><td class="wide" colspan="6">${labelsOf(run)}</td></tr>`}`,
        )}
      <//>
    <//>
    ${shown && html`<${Run} key=${`${shown}`} number=${shown} />`}
  </main>`;
}
