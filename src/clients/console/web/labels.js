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

// `attributes` gives an input its text, by its name.
export const LabelInputs = ({ form, attributes }) =>
  NAMES.map((name) => {
    const kind = name === "proposal" ? WHOLE_NUMBER : { class: "grow" };
    return html`<input name=${name} form=${form} placeholder=${name} aria-label=${name} ...${kind} ...${attributes(name)} />`;
  });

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
  return html`<${ForOperators}>
      <form id="labels" class="controls" onSubmit=${save}>
        <${LabelInputs} attributes=${attributes} />
        <button>Save labels</button>
      </form>
    <//>
    ${outcome}`;
}
