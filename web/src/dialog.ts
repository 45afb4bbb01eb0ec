// The page's one dialog: a form with one action, which shows why that failed.

import { button, byId, element } from "./dom.js";
import { explain } from "./problems.js";

const dialog = byId<HTMLDialogElement>("dialog");

/** It closes once `act` has succeeded, unless that has shown the next step. The result says whether it has. */
export function ask(title: string, parts: (Node | string)[], action: string, act: () => unknown): Promise<boolean> {
  let isDone = false;
  const [problem, submit] = [element("p", ""), element("button", "", action)];
  [problem.role, submit.type, dialog.ariaLabel] = ["alert", "submit", title];
  const cancel = button("link", () => dialog.close(), "Not now");
  const form = element("form", "", element("h1", "", title), ...parts, problem, element("footer", "", submit, cancel));
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    [submit.disabled, problem.textContent] = [true, ""];
    try {
      await act();
      isDone = true;
      if (form.isConnected) dialog.close();
    } catch (error) {
      problem.append(explain(error));
    }
    submit.disabled = false;
  });
  dialog.replaceChildren(form);
  // No word of a phrase, and no invite, stays in the page.
  dialog.onclose = () => dialog.open || form.remove();
  if (!dialog.open) dialog.showModal();
  (form.querySelector<HTMLElement>("textarea, input") ?? submit).focus();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(isDone), { once: true }));
}

export function labelled(label: string, field: HTMLElement): HTMLElement {
  return element("label", "", label, field);
}
