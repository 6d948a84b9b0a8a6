// Stands in for any page that needs a token.

import { get, session } from "../api.js";
import { aside, complaint, field, h, redraw } from "../dom.js";

export function signIn(carryOn, whyAgain) {
  const input = h("input", {
    id: "token",
    type: "password",
    required: true,
    pattern: "[ -~]+",
    autocomplete: "off",
    autofocus: true,
  });
  const trouble = h("div", {}, whyAgain && complaint(whyAgain));
  async function submit(event) {
    event.preventDefault();
    const token = input.value.trim();
    try {
      await get("time", token);
      session.start(token);
      carryOn();
    } catch (error) {
      redraw(trouble, complaint(error.message));
    }
  }
  return h(
    "form",
    { class: "card sign-in", onsubmit: submit },
    h("h1", {}, "Sign in"),
    h("p", { class: "lead" }, "A reader’s token shows jobs and results. An engineer’s also creates jobs."),
    field("Token", input),
    trouble,
    h("button", { class: "primary" }, "Sign in"),
    aside(
      h("code", {}, "tally console"),
      " prints a link that signs you in. ",
      h("a", { href: "#/transparency" }, "Transparency"),
      " needs no token.",
    ),
  );
}
