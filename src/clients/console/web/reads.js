import { request } from "./requests.js";
import { useEffect, useRef, useState } from "./ui.js";

const RETRY_AFTER_S = 3;

// Reads `path`, unless that is false, and returns { data, version, error, failed }. Old data stays
// beside an error, except if the read has `failed`, which means that what it asks for is not there.
//   every     seconds from each answer to the next read
//   version   it reads again when this changes
//   paused    it keeps the data that it has
//   patience  seconds to wait for an answer
export function useRead(path, query, { every, version, paused, patience = 15 } = {}) {
  const url = path && `api/${path}?${new URLSearchParams(query)}`;
  const [state, setState] = useState({});
  const wanted = useRef();
  wanted.current = { every, version, paused };
  useEffect(() => {
    if (!url) return;
    let timer;
    let over = false;
    let reading;
    let last = null;
    function isDue() {
      if (document.hidden) return false;
      if (!last) return true;
      const { every = Infinity, version, paused } = wanted.current;
      const pause = last.error ? RETRY_AFTER_S : every;
      return !paused && (version !== last.version || performance.now() - last.at >= pause * 1000);
    }
    async function read() {
      reading = new AbortController();
      const { version } = wanted.current;
      let news;
      try {
        const { ok, body } = await request(url, { signal: reading.signal }, patience * 1000);
        news = ok ? { data: body } : { error: body.cause, failed: body.outcome === "failed" };
      } catch (error) {
        if (error.name === "AbortError") return;
        news = { error: "the console does not answer" };
      }
      last = { version, error: news.error, at: performance.now() };
      if (over) return;
      setState((old) => ({ url, version, data: old.url === url && !news.failed ? old.data : undefined, ...news }));
    }
    async function tick() {
      if (isDue()) await read();
      if (!over) timer = setTimeout(tick, 100);
    }
    tick();
    return () => {
      over = true;
      reading?.abort();
      clearTimeout(timer);
    };
  }, [url]);
  return url && state.url === url ? state : {};
}
