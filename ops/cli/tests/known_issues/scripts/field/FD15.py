"""Headers of 20 KB are served over HTTP/1.1, and refused over HTTP/2, which a front prefers."""

import subprocess

from rig import IS_CONTROL, Cluster, main

COOKIES = "; ".join(f"other_app_{number}={'x' * 3300}" for number in range(2 if IS_CONTROL else 6))


def run(folder):
    with Cluster(folder) as cluster:
        statuses = {}
        for version in ["--http1.1", "--http2"]:
            curl = ["curl", "-s", version, "--cacert", cluster.ca, "-H", f"Cookie: {COOKIES}", "-o", "/dev/null"]
            done = subprocess.run(
                [*curl, "-w", "%{http_code}", f"https://{cluster.front}/"], capture_output=True, text=True
            )
            statuses[version] = done.stdout
        print(f"The console's page, with {len(COOKIES)} bytes of cookies: {statuses}")
        assert statuses["--http1.1"] == "200"
        return statuses["--http2"] != "200"


main(run)
