"""Calls to other parties have no User-Agent, so a receiver behind a common firewall rule never gets an alert."""

from rig import IS_CONTROL, Cluster, Receiver, hourly, main, within


def run(folder):
    receiver = Receiver(lambda headers, _: [200 if IS_CONTROL or headers["User-Agent"] else 403])
    with Cluster(folder, webhook=receiver.url) as cluster:
        assert not cluster.create(
            "warned", hourly("COUNTIF(warnings_seen > 0) / COUNT(*) AS share FROM check_ins", "share > 10%")
        )
        cluster.hours(1, [(1500, {}, {"warnings": [{"action": "none"}]}), (500, {}, {})])
        assert cluster.alerts("warned") and within(40, lambda: any(it["status"] for it in receiver.calls))
        print(
            f"The receiver answered {receiver.calls[0]['status']} "
            f"to these headers: {receiver.calls[0]['headers'].keys()}"
        )
        return receiver.calls[0]["status"] != 200


main(run)
