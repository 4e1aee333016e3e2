// What a page shows is in its address, #PAGE/CHOSEN?SETTING=VALUE, so that it survives a reload and
// Back, and can be sent to a colleague.

function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

function parse(hash) {
  const [, page, chosen, query] = hash.match(/^#?([^/?]*)\/?([^?]*)\??(.*)$/s);
  return { page: page || "overview", chosen: decoded(chosen), settings: new URLSearchParams(query) };
}

function format({ page, chosen, settings }, changes) {
  for (const [name, given] of Object.entries(changes)) {
    settings.delete(name);
    for (const value of [given].flat().filter(Boolean)) settings.append(name, value);
  }
  return `#${page}${chosen && `/${encodeURIComponent(chosen)}`}${`${settings}` && `?${settings}`}`;
}

export const here = () => parse(location.hash);
export const setting = (name) => here().settings.get(name) ?? "";

// A value that is empty or false removes its setting, and a list repeats it.
export function change(changes, chosen = here().chosen) {
  history.replaceState({ at: Date.now() }, "", format({ ...here(), chosen: `${chosen}` }, changes));
  dispatchEvent(new Event("hashchange"));
}

// For an input whose text is a setting.
export const bound = (name) => ({
  value: setting(name),
  onInput: ({ target }) => change({ [name]: target.value }),
});

// For a checkbox.
export const ticked = (name) => ({
  type: "checkbox",
  checked: setting(name) !== "",
  onChange: ({ target }) => change({ [name]: target.checked }),
});

const lastSeen = new Map(); // By page.

// Takes a setting's value out of the present address, and out of those that Back or a tab leads to.
export function retire(name, value) {
  sessionStorage.setItem(`retired ${name}=${value}`, Date.now());
  for (const [page, hash] of lastSeen) {
    if (parse(hash).settings.get(name) === value) lastSeen.set(page, format(parse(hash), { [name]: "" }));
  }
  if (setting(name) === value) change({ [name]: "" });
}

function dropRetired() {
  if (!history.state) history.replaceState({ at: Date.now() }, "");
  for (const [name, value] of here().settings) {
    if (history.state.at < sessionStorage.getItem(`retired ${name}=${value}`)) change({ [name]: "" });
  }
}
addEventListener("hashchange", dropRetired);
dropRetired();

// The address of a page as it was last seen, but for what is given.
export function link(page, chosen, changes = {}) {
  lastSeen.set(here().page, location.hash);
  const last = parse(lastSeen.get(page) ?? page);
  return format({ ...last, chosen: `${chosen ?? last.chosen}` }, changes);
}
