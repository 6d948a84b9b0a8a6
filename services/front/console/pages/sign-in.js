// Stands in for any page that needs a token.

import { get, session } from "../api.js";
import { aside, complaint, field, h, redraw } from "../dom.js";

export async function signIn(carryOn, whyAgain) {
  // A token must still get an operator in while the provider is down.
  const { oidc, whyNoProvider } = await get("sign-in").catch((error) => ({ whyNoProvider: error.message }));
  const input = h("input", {
    id: "token",
    type: "password",
    required: true,
    pattern: "[ -~]+",
    autocomplete: "off",
    autofocus: !oidc,
  });
  const trouble = h("div", {}, [whyAgain, whyNoProvider].filter(Boolean).map(complaint));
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
  async function goToProvider() {
    try {
      await (await import("../oidc.js")).begin(oidc);
    } catch (error) {
      redraw(trouble, complaint(error.message));
    }
  }
  return h(
    "form",
    { class: "card sign-in", onsubmit: submit },
    h("h1", {}, "Sign in"),
    oidc &&
      h(
        "button",
        { type: "button", class: "primary", autofocus: true, onclick: goToProvider },
        "Sign in with your company account",
      ),
    h("p", { class: "lead" }, "A reader’s token shows jobs and results. An engineer’s also creates jobs."),
    field("Token", input),
    trouble,
    h("button", { class: !oidc && "primary" }, oidc ? "Use this token" : "Sign in"),
    aside(
      h("code", {}, "tally console"),
      " prints a link that signs you in. ",
      h("a", { href: "#/transparency" }, "Transparency"),
      " needs no token.",
    ),
  );
}
