import { change } from "./address.js";
import { useCommands } from "./commands.js";
import { ForOperators } from "./session.js";
import { WHOLE_NUMBER, html, useRef } from "./ui.js";

const NAMES = ["sample", "proposal", "comment"];

export const labelsOf = (run) => NAMES.map((name) => run[name] ?? "").filter(Boolean).join(" · ");

// An empty text, or 0, stands for no label.
export const labelsIn = (form) => ({
  sample: form.get("sample").trim(),
  proposal: Number(form.get("proposal")),
  comment: form.get("comment").trim(),
});

// `attributes` gives an input its text, by its name. The children go beside the comment.
export function LabelInputs({ form, attributes, children }) {
  const [sample, proposal, comment] = NAMES.map((name) => {
    const kind = name === "proposal" ? WHOLE_NUMBER : { class: "grow" };
    return html`<input name=${name} form=${form} placeholder=${name} aria-label=${name} ...${kind} ...${attributes(name)} />`;
  });
  return html`<div class="controls">${sample}${proposal}</div><div class="controls">${comment}${children}</div>`;
}

export function LabelEditor({ run }) {
  const [outcome, send] = useCommands();
  // Only what has been typed here is saved, so that a colleague's edit of another label stays.
  const typed = useRef({}).current;
  async function save(event) {
    event.preventDefault();
    const sent = { ...typed };
    const labels = Object.entries(labelsIn(new FormData(event.target))).filter(([name]) => name in sent);
    if (!(await send("run/edit", { run: run.run, ...Object.fromEntries(labels) }, { name: "Save labels" }))) return;
    for (const name in sent) if (typed[name] === sent[name]) delete typed[name];
  }
  // A field follows its label, unless it has text that is not saved yet.
  const shown = useRef({}).current;
  const attributes = (name) => ({
    onInput: ({ target }) => (typed[name] = target.value),
    ref(input) {
      const label = run[name] ?? "";
      if (input && !(name in typed) && shown[name] !== label) input.value = label;
      if (input) shown[name] = label;
    },
  });
  // A page with no chosen run follows the newest, and must not do so under the hands of a typist.
  const stay = () => change({}, run.run);
  return html`<${ForOperators}>
      <form id="labels" class="rows" onSubmit=${save} onfocusin=${stay}>
        <${LabelInputs} attributes=${attributes}><button>Save labels</button><//>
      </form>
    <//>
    ${outcome}`;
}
