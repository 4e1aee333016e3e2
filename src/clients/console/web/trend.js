import { change, setting } from "./address.js";
import { hallNow } from "./live.js";
import { Plot } from "./plot.js";
import { useRead } from "./reads.js";
import { Panel, html, precise, useRef } from "./ui.js";

const SPANS = { "1 min": 60, "10 min": 600, "1 h": 3600, "12 h": 43200, "7 d": 604800 };
const MOST_SEEN = 2000;

// The stored history, and after it the values that this page has seen since it was read. `reading`
// is the present one, or null while the device is out of reach. Its state has held from `since`.
export function Trend({ device, property, reading: published, works, since }) {
  const reading = published && { time: Math.max(published.time, since), value: works ? published.value : null };
  const seconds = SPANS[setting("span")] ?? 60;
  const every = Math.max(10, seconds / 60);
  const { data: history, error } = useRead("device/trend", { device, property, seconds }, { every, patience: 300 });
  const now = hallNow();

  const seen = useRef([]);
  const storedUntil = history?.times.at(-1) ?? 0;
  const last = seen.current.at(-1);
  const answered = useRef({});
  if (reading && published !== answered.current.published) answered.current = { published, time: Math.max(now, reading.time) };
  if (reading && last?.gap) seen.current.push({ ...reading, time: Math.max(now, reading.time) });
  else if (reading && reading.time > (last?.time ?? 0)) seen.current.push(reading);
  else if (!reading && answered.current.time && !last?.gap) seen.current.push({ time: answered.current.time, gap: true });
  seen.current = seen.current.filter(({ time }) => time > storedUntil).slice(-MOST_SEEN);
  const points = [
    ...(history?.times.map((time, at) => ({ time, value: history.values[at] })) ?? []),
    ...seen.current,
  ];
  if (reading) points.push({ time: Math.max(now, reading.time), value: reading.value });

  const times = [now - seconds, ...points.map(({ time }) => Math.max(time, now - seconds))];
  const values = [null, ...points.map(({ value }) => (value == null ? null : Number(value)))];
  const data = [[...times, Math.max(now, times.at(-1))], [...values, null]];
  const buttons = Object.entries(SPANS).map(
    ([label, length]) =>
      html`<button class=${length === seconds ? "chosen" : ""} onClick=${() => change({ span: label })}>${label}</button>`,
  );
  return html`<${Panel} id="trend" title=${`Trend of ${property}`} note=${buttons} stale=${error}>
    <${Plot} data=${data} version=${`${now >> 0} ${seconds} ${points.length} ${reading?.time}`}
      labels=${[property]} format=${(value) => `${value == null ? "" : precise(value)}`} stepped />
  <//>`;
}
