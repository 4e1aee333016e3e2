// The page's requests to its console.

// A browser opens six connections to a host, and holds further requests back until one is free.
const MOST_OPEN = 5;
const COMMAND_DEADLINE_MS = 5000;

const open = new Set(); // Oldest first.

// One line of JSON, and then any pixels.
export function unpack(buffer) {
  const data = new Uint8Array(buffer);
  const end = data.indexOf(10);
  const message = JSON.parse(new TextDecoder().decode(data.subarray(0, end)));
  return { ...message, pixels: new Float32Array(buffer.slice(end + 1)) };
}

// Returns { ok, status, body }. It throws a DOMException named "AbortError" if a command took its place.
export async function request(url, options, timeoutMs) {
  const entry = { reads: !options.method, controller: new AbortController() };
  const timer = setTimeout(
    () => entry.controller.abort(new DOMException("no answer", "TimeoutError")),
    timeoutMs,
  );
  options.signal?.addEventListener("abort", () => entry.controller.abort());
  open.add(entry);
  try {
    const response = await fetch(url, { ...options, signal: entry.controller.signal });
    const binary = response.headers.get("Content-Type") === "application/octet-stream";
    const body = binary ? unpack(await response.arrayBuffer()) : await response.json();
    return { ok: response.ok, status: response.status, body };
  } finally {
    clearTimeout(timer);
    open.delete(entry);
  }
}

// So that requests which wait for a dead device cannot hold up a command. Reads go first.
function makeRoom() {
  const entries = [...open].sort((a, b) => b.reads - a.reads);
  for (const entry of entries.slice(0, Math.max(0, entries.length - MOST_OPEN + 1))) {
    entry.controller.abort();
    open.delete(entry);
  }
}

const failure = (outcome, cause) => ({ ok: false, body: { outcome, cause } });

// The browser itself sends a request again if its connection closes before the answer.
const newId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// The console's clock is read first, so that the command can say when it was clicked. The reading
// was taken before it arrived, so the click can only seem earlier than it was.
async function post(path, body, clickedAt) {
  let givenAt;
  try {
    makeRoom();
    const left = Math.max(0, clickedAt + COMMAND_DEADLINE_MS - performance.now());
    const clock = await request("api/clock", { method: "GET" }, left);
    if (!clock.ok) return failure("refused", clock.body.cause);
    givenAt = clock.body.seconds - (performance.now() - clickedAt) / 1000;
  } catch {
    return failure("refused", "the console did not answer in time");
  }
  try {
    makeRoom();
    const headers = { "Content-Type": "application/json" };
    const text = JSON.stringify({ ...body, given_at: givenAt, request_id: newId() });
    return await request(`api/${path}`, { method: "POST", headers, body: text }, 60000);
  } catch {
    return failure("unknown", "the console gave no answer");
  }
}

const unanswered = new Map(); // By device: settles when all of its commands so far have.

// Sends a command, once. A device gets its commands in the order of the clicks, but a stop at once.
export function command(path, body) {
  const clickedAt = performance.now();
  const earlier = unanswered.get(body.device);
  const waits = body.device != null && body.command !== "stop";
  const answer = Promise.resolve(waits && earlier).then(() => post(path, body, clickedAt));
  unanswered.set(body.device, Promise.all([earlier, answer]).then(() => {}));
  return answer;
}
