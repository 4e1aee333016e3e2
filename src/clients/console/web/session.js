// Who is logged in, and so what the page allows.

import { request } from "./requests.js";
import { html } from "./ui.js";

const ASK_EVERY_MS = 3000;

// `rank` is null in a hall that needs no login.
let session = {};
let logOutFailed = false;

export const isLoggedOut = () => !!session.advice;

export async function followSession() {
  try {
    const { ok, status, body } = await request("api/session", {}, 15000);
    if (ok) session = body;
    else if (status === 401) session = { advice: body.cause };
  } catch {
    // The page says by itself that the console is silent.
  }
  setTimeout(followSession, ASK_EVERY_MS);
}

// The controls within it are off for those who may not command.
export function ForOperators({ children }) {
  const barred = session.advice || session.rank === "observer";
  return html`<fieldset disabled=${!!barred} title=${barred ? "Only an operator may do this" : null}>${children}</fieldset>`;
}

async function logOut() {
  const options = { method: "POST", headers: { "Content-Type": "application/json" } };
  const answer = await request("api/logout", options, 5000).catch(() => ({}));
  logOutFailed = !answer.ok;
  if (answer.ok) location.reload();
}

// A browser keeps a host's cookie from other hosts. The link itself holds no ticket, since it may
// be copied or shown on a wall.
export function OtherConsole({ name, url }) {
  function go(event) {
    if (!session.ticket) return;
    event.preventDefault();
    location.assign(`${url}login?${new URLSearchParams({ ticket: session.ticket })}${location.hash}`);
  }
  return html` <a href=${url + location.hash} onClick=${go}>Try ${name}</a>`;
}

export const Rank = () =>
  session.rank &&
  html`<span id="rank" class="muted">${session.rank}</span><button id="log-out" onClick=${logOut}>Log out</button>`;

export const LoggedOut = () =>
  session.advice
    ? html`<p id="logged-out" class="banner" role="alert">This page's login has expired or ended. ${session.advice}</p>`
    : logOutFailed &&
      html`<p id="still-logged-in" class="banner" role="alert">You are still logged in: this control node did not answer. Try again, or log out on another.</p>`;
