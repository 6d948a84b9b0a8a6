"""Small things that RFC 9110 and RFC 9112 demand of a server, and that a front does otherwise."""

import hashlib
import subprocess
from pathlib import Path

from rig import IS_CONTROL, Cluster, main, read_answer


def run(folder):
    with Cluster(folder) as cluster:

        def ask(line, *headers):
            with cluster.connect() as connection:
                connection.sendall("\r\n".join([f"{line} HTTP/1.1", *headers, "", ""]).encode())
                return read_answer(connection.makefile("rb"), not line.startswith("HEAD"))

        def has_date(version):
            curl = ["curl", "-si", version, "--cacert", cluster.ca, f"https://{cluster.front}/api/openapi.yaml"]
            return (
                b"\r\ndate: "
                in subprocess.run(curl, capture_output=True, check=True).stdout.lower().split(b"\r\n\r\n")[0]
            )

        tag = ask("GET /console/main.js", "Host: a")[1]["ETag"]
        file = max((it for it in Path("models/1").iterdir() if it.is_file()), key=lambda it: it.stat().st_size)
        blob = f"/v1/blobs/{hashlib.sha256(file.read_bytes()).hexdigest()}"
        cluster.until("the blob", lambda: ask(f"GET {blob}", "Host: a", "Range: bytes=0-3")[0] == 206)
        if IS_CONTROL:
            cases = [
                ("one Host", ask("GET /", "Host: a")[0], 200),
                ("the same tag", ask("GET /console/main.js", "Host: a", f"If-None-Match: {tag}")[0], 304),
                ("HEAD", ask(f"HEAD {blob}", "Host: a")[0], 200),
                ("a Date over HTTP/1.1", has_date("--http1.1"), True),
            ]
        else:
            cases = [
                ("no Host", ask("GET /")[0], 400),
                ("two Hosts", ask("GET /", "Host: a", "Host: b")[0], 400),
                ("a weak tag", ask("GET /console/main.js", "Host: a", f"If-None-Match: W/{tag}")[0], 304),
                ("a list of tags", ask("GET /console/main.js", "Host: a", f'If-None-Match: "old", {tag}')[0], 304),
                ("HEAD with a Range", ask(f"HEAD {blob}", "Host: a", "Range: bytes=0-3")[0], 200),
                ("a Date over HTTP/2", has_date("--http2"), True),
            ]
        for name, got, right in cases:
            print(f"{name}: {got}" + (f", where {right} is right" if got != right else ""))
        return any(got != right for _, got, right in cases)


main(run)
