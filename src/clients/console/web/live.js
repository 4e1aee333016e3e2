// The newest message of each topic. The server sends one only when asked, and this page asks only
// once it has drawn the last, so a slow or hidden page is never behind by more than one.

import { unpack } from "./requests.js";
import { span } from "./ui.js";

const STALE_AFTER_S = 3;
const RECONNECT_AFTER_S = 5;

export const live = {};
const localNow = () => performance.now() / 1000;
let heardAt = localNow();
let clockOffset = Date.now() / 1000 - localNow();
let wasLate = true;

// By the control node's clock, since the browser's may be wrong.
export const hallNow = () => localNow() + clockOffset;
export const silence = () => localNow() - heardAt;
export const cutOff = () => silence() > STALE_AFTER_S;

// Why the topic is out of date, or "".
export function staleness(topic) {
  if (!live[topic]) return cutOff() ? "no data" : "";
  const age = hallNow() - live[topic].time;
  return age > STALE_AFTER_S ? `${span(age)} old` : "";
}

// The same for what was measured on a train.
export function trainStaleness(train) {
  if (!train) return "";
  const age = hallNow() - train.triggered_at;
  return age > STALE_AFTER_S + (live.trains?.period_s ?? 0) ? `${span(age)} old` : "";
}

function take(buffer) {
  const message = unpack(buffer);
  live[message.topic] = message;
  heardAt = localNow();
  if (message.topic !== "trains") return;
  // A message that lay waiting while this page was frozen must not turn the clock back. Only one can
  // have waited, so two in a row that are late mean that the clock itself has moved.
  const offset = message.time - heardAt;
  const late = offset < clockOffset - 1;
  if (!late || wasLate) clockOffset = offset;
  wasLate = late;
}

export function follow(draw) {
  let socket;
  let successor;
  let openedAt = -Infinity;
  function tend() {
    const dead = socket?.readyState > WebSocket.OPEN;
    const mute = Math.min(silence(), localNow() - openedAt) > RECONNECT_AFTER_S;
    if (document.hidden || (socket && !dead && !mute) || localNow() - openedAt < 1) return;
    openedAt = localNow();
    // The old socket stays until a new one has opened, which none does once the login has expired.
    if (successor !== socket) successor?.close();
    const mine = (successor = new WebSocket(
      new URL("api/live", location.href).href.replace(/^http/, "ws"),
    ));
    if (!socket || socket.readyState !== WebSocket.OPEN) {
      socket?.close();
      socket = mine;
    }
    const ask = () => mine.readyState === WebSocket.OPEN && mine.send("next");
    mine.binaryType = "arraybuffer";
    mine.onopen = () => {
      if (socket !== mine) socket.close();
      socket = mine;
      ask();
    };
    mine.onmessage = ({ data }) => {
      take(data);
      requestAnimationFrame(() => {
        ask();
        draw();
      });
    };
  }
  tend();
  draw();
  setInterval(() => {
    tend();
    draw();
  }, 500);
}
