"""An alert's text gives a limit of 99.95% as 100%, and is not escaped for a chat room."""

import re

from rig import IS_CONTROL, Cluster, Receiver, hourly, main, within

SCHEMA = """column = [{ name = "memory", of = "phone", values = ["%s", "other"] },
    { name = "screen", of = "phone", values = ["%s", "other"] }]"""
MEMORY, SCREEN, LIMIT = ("small", "large", "99.5%") if IS_CONTROL else ("<2GB", ">6in", "99.95%")
BODY = "memory, screen, COUNTIF(warnings_seen = 0) / COUNT(*) AS quiet FROM check_ins GROUP BY 1, 2"


def run(folder):
    receiver = Receiver(lambda *_: [200])
    with Cluster(folder, SCHEMA % (MEMORY, SCREEN), webhook=receiver.url) as cluster:
        assert not cluster.create("quiet", hourly(BODY, f"quiet < {LIMIT}"))
        columns = {"memory": MEMORY, "screen": SCREEN}
        cluster.hours(1, [(1000, columns, {"warnings": [{}]}), (1000, columns, {})])
        assert within(40, lambda: receiver.calls)
        print(text := receiver.calls[0]["body"]["text"])
        faults = ["the limit is wrong"] * (LIMIT not in text) + ["Slack reads <...> as markup"] * bool(
            re.search("<.*>", text)
        )
        print(faults)
        return bool(faults)


main(run)
