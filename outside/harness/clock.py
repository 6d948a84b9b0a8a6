"""The test deployment's clock: a plan in a file, which the servers follow and the harness rewrites."""

import json
import time

# An hour takes twelve seconds, so that a restarted witness is soon asked to cosign. Most hours are jumped.
SPEED = 300


class Clock:
    def __init__(self, path):
        self.path = path

    def now(self):
        (leg,) = json.loads(self.path.read_text())["legs"]
        return int(leg["protocol_s"] + (time.time() - leg["from_real_ms"] / 1000) * leg["speed"])

    def slot(self):
        return self.now() // 3600

    def set(self, protocol_s, speed=SPEED):
        leg = {"from_real_ms": int(time.time() * 1000), "protocol_s": protocol_s, "speed": speed}
        draft = self.path.with_suffix(".new")
        draft.write_text(json.dumps({"legs": [leg]}))
        draft.replace(self.path)

    def jump(self, hours):
        self.set(self.now() + 1 + hours * 3600)
