// The least that a page needs. See docs/sdk.md.
import { deployment, openEvents } from "./events.js"; // made by `tally sdk generate typescript`

export const tally = await openEvents({ deployment });
const element = (id: string): HTMLElement => document.getElementById(id) as HTMLElement;

element("agree").onclick = () => {
  tally.optIn();
  tally.describe({ model_version: 1, app_version: 6, platform: "android", language: "pt", region: "PT" });
};
element("refuse").onclick = () => tally.optOut();

// Nothing here touches the network: a request made now would tell the operator that there was a warning.
element("warn").onclick = () => tally.record("warnings", { link_category: "download", sender: "contact", score: 9 });

element("sent").onclick = async () => {
  element("history").textContent = (await tally.history()).map((upload) => upload.text).join("\n\n");
};

// An id and a credential, from your own sign-in.
const account = JSON.parse(localStorage.getItem("account") ?? "null") ?? undefined;
tally.keepWorking({ account });
