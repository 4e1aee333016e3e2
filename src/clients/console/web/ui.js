// What all panels share. Text reaches the page only through `html`, which never parses it as markup.

import { command, request } from "./requests.js";
import { useEffect, useState } from "./vendor/hooks.js";
import htm from "./vendor/htm.js";
import { h } from "./vendor/preact.js";

export { useEffect, useRef, useState } from "./vendor/hooks.js";
export const html = htm.bind(h);

export const count = (number) => number.toLocaleString("en");
export const rounded = (number) =>
  number == null
    ? "–"
    : Math.abs(number) >= 1000
      ? count(Math.round(number))
      : `${+number.toPrecision(3)}`;
export const clock = (time) => new Date(time * 1000).toLocaleTimeString("en-GB");
export const dated = (time) => `${new Date(time * 1000).toLocaleDateString("sv")} ${clock(time)}`;

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, number * 1.0005)) / 3));
  return `${+(number / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function span(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

// `stale` says why the contents are out of date, if they are.
export function Panel({ id, title, note, stale, children }) {
  return html`<section id=${id} class="panel ${stale ? "stale" : ""}">
    <header>
      <h2>${title}</h2>
      ${stale && html`<span class="stale-mark">STALE: ${stale}</span>`}
      <span class="note">${note}</span>
    </header>
    <div class="contents">${children}</div>
  </section>`;
}

export const Figure = ({ label, value, tone = "" }) =>
  html`<div class="figure ${tone}"><b>${value}</b><span>${label}</span></div>`;

export const Table = ({ heads, children }) =>
  html`<div class="scroll"><table>
    <thead><tr>${heads.map((head) => html`<th>${head}</th>`)}</tr></thead>
    <tbody>${children}</tbody>
  </table></div>`;

// Reads `path` now, and again `seconds` after each answer. Old data stays, beside any `error`.
export function useRead(path, query, seconds) {
  const url = `api/${path}?${new URLSearchParams(query)}`;
  const [state, setState] = useState({});
  useEffect(() => {
    let timer;
    let over = false;
    async function read() {
      let pause = seconds;
      try {
        if (document.hidden) return (timer = setTimeout(read, 250));
        const { ok, body } = await request(url, {}, 15000);
        if (!ok) throw new Error(body.cause);
        if (!over) setState({ url, data: body });
      } catch (error) {
        if (error.name === "AbortError") return over || (timer = setTimeout(read, 250));
        pause ??= 5;
        const cause = error.name === "Error" ? error.message : "the console does not answer";
        if (!over) setState((old) => ({ ...(old.url === url && old), url, error: cause }));
      }
      if (!over && pause) timer = setTimeout(read, pause * 1000);
    }
    read();
    return () => {
      over = true;
      clearTimeout(timer);
    };
  }, [url, seconds]);
  return state.url === url ? state : {};
}

// Returns the last command's outcome, as an element, and a function that sends one. A command is
// never repeated: without an answer, its outcome is unknown.
export function useCommand() {
  const [last, setLast] = useState(null);
  async function send(path, body, describe) {
    setLast({ tone: "muted", text: "Sending…" });
    const { ok, body: answer } = await command(path, body);
    const at = clock(Date.now() / 1000);
    if (ok) setLast({ tone: "good", text: `${at} ${describe(answer)}` });
    else if (answer.outcome === "unknown") {
      setLast({
        tone: "warn",
        text: `${at} Outcome unknown, it may have been applied: ${answer.cause}`,
      });
    } else setLast({ tone: "bad", text: `${at} Not applied: ${answer.cause}` });
  }
  return [html`<p class="outcome ${last?.tone ?? ""}" role="status">${last?.text}</p>`, send];
}
