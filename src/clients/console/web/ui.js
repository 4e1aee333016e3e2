// What all panels share. Text reaches the page only through `html`, which never parses it as markup.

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
// Without the noise in a float's last digits.
export const precise = (number) =>
  Math.abs(number) >= 1e4 ? +number.toFixed(3) : +number.toPrecision(7);

// Times are in the browser's zone, which need not be the hall's, so they name it.
const DIGITS = { hour: "2-digit", minute: "2-digit", second: "2-digit" };
export const clock = (time, options = { timeZoneName: "short" }) => new Date(time * 1000).toLocaleTimeString("en-GB", { ...DIGITS, ...options });
export const dated = (time, options) => `${new Date(time * 1000).toLocaleDateString("sv")} ${clock(time, options)}`;
export const instant = (time) => clock(time + 0.0005, { fractionalSecondDigits: 3 });
export const zone = (time) => clock(time).split(" ").at(-1);

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, number * 1.0005)) / 3));
  return `${+(number / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function span(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

// For text that a person typed. NaN unless it can be only one number: 1,5 is 1.5, but 1,500 is NaN.
export function numberIn(text) {
  const ambiguous = /^[+-]?[1-9]\d{0,2},\d{3}$/.test(text.trim());
  return ambiguous || text.trim() === "" ? NaN : Number(text.replace(",", "."));
}

// For an input. One of type "number" would drop a comma without a word.
export const WHOLE_NUMBER = {
  inputmode: "numeric",
  pattern: "\\s*0*[1-9][0-9]*\\s*",
  title: "A whole number from 1, in digits only",
};

// `stale` says why the contents are out of date, if they are.
export function Panel({ id, kind = "", title, note, stale, children }) {
  return html`<section id=${id} class="panel ${kind} ${stale ? "stale" : ""}">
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

export const Table = ({ heads, onScroll, children }) =>
  html`<div class="scroll" onScroll=${onScroll}><table>
    <thead><tr>${heads.map((head) => html`<th>${head}</th>`)}</tr></thead>
    <tbody>${children}</tbody>
  </table></div>`;
