import { bound, change, here, setting } from "./address.js";
import { conditionOf, deviceLink, deviceTone } from "./alarms.js";
import { OutcomesOfOthers } from "./commands.js";
import { Camera, CommandLog, DevicePanel, canTrend, show, useDevice, works } from "./device.js";
import { useRead } from "./reads.js";
import { Trend } from "./trend.js";
import { Panel, Table, count, html } from "./ui.js";

const pinned = () => here().settings.getAll("pin");

function Pin({ device }) {
  const others = pinned().filter((name) => name !== device);
  const isPinned = pinned().includes(device);
  return html`<button class="pin" title="A pinned device stays beside the one that you choose"
    onClick=${() => change({ pin: isPinned ? others : [...others, device] })}>${isPinned ? "Unpin" : "Pin"}</button>`;
}

function Chosen({ device }) {
  const found = useDevice(device);
  const numeric = found.schema?.properties.filter(canTrend) ?? [];
  const trended = (
    numeric.find(({ name }) => name === setting("trend")) ??
    numeric.find(({ access }) => access === "read_only") ??
    numeric[0]
  )?.name;
  const reading = found.error ? null : found.readings?.[trended];
  return html`<div class="column chosen-device">
    <${DevicePanel} id="device" ...${found} trended=${trended} onTrend=${(trend) => change({ trend })}
      note=${html`${found.schema?.help} <${Pin} device=${device} />`} />
    <${Camera} device=${device} />
    ${trended && html`<${Trend} key=${trended} device=${device} property=${trended} reading=${reading} works=${works(found.readings)} since=${found.readings?.state?.time} />`}
    <${CommandLog} device=${device} />
  </div>`;
}

const Pinned = ({ device }) =>
  html`<${Camera} device=${device} /><${DevicePanel} ...${useDevice(device)} note=${html`<${Pin} device=${device} />`} />`;

const partsOf = (name) => name.split(/(?<=[/_])(?=\D)/).map((part) => html`<span class="part">${part}</span>`);

export function DevicesPage({ chosen }) {
  const { data, error } = useRead("devices", { words: setting("search") }, { every: 1 });
  const cut = data?.found > data?.listed.length ? `the first ${data.listed.length} of ` : "";
  const beside = pinned().filter((device) => device !== chosen);
  return html`<main class="split ${beside.length ? "three" : ""}">
    <${Panel} id="devices" title="Devices" note=${data && `${cut}${count(data.found)}`} stale=${error}>
      <input id="search" type="search" placeholder="Search by name, class, state, alarm, stale or locked" aria-label="Search"
        maxlength="200" ...${bound("search")} />
      <${Table} heads=${["Device", "Class", "State"]}>
        ${data?.listed.map(
          (row) => html`<tr key=${row.device} class=${row.device === chosen ? "chosen" : ""}>
            <td class="wide"><a href=${deviceLink(row.device)} aria-label=${row.device}>${partsOf(row.device)}</a></td>
            <td>${row.class}</td>
            <td class="words ${row.stale ? "muted" : deviceTone(row)}">${row.stale ? "stale: out of reach" : show(conditionOf(row))}</td>
          </tr>`,
        )}
      <//>
      <${OutcomesOfOthers} than=${[chosen, ...beside]} />
    <//>
    ${chosen ? html`<${Chosen} key=${chosen} device=${chosen} />` : html`<p class="empty">Choose a device.</p>`}
    ${beside.length > 0 && html`<div id="pinned" class="column">${beside.map((device) => html`<${Pinned} key=${device} device=${device} />`)}</div>`}
  </main>`;
}
