"""Shared by AN71 to AN73 and AN75: a schema with two added columns, and apps of three ages."""

from answers import Path, caveats, json, phone, rows_of

COLUMN = '\n[[column]]\nname = "{}"\nof = "{}"\nvalues = ["chat", "status"]\n'
SCHEMA = (
    Path("examples/schema.toml").read_text() + COLUMN.format("surface", "warnings") + COLUMN.format("theme", "phone")
)
SELECT = "platform, COUNT(*) AS n FROM warnings WHERE surface = 'chat' GROUP BY platform"


def apps(size):
    """An older app, one with the job's schema, and a newer one. Each has one warning in a chat."""
    columns = {"region": "BR", "platform": "ios"}
    own, newer = (phone(columns | {"theme": "chat"}, it, warnings=[{"surface": "chat"}]) for it in (size, size + 3))
    return phone(columns, size - 6, warnings=[{}]), own, newer


def grow(cluster):
    (cluster.folder / "grown.toml").write_text(cluster.tally("schema", "show") + COLUMN.format("unrelated", "warnings"))
    cluster.tally("schema", "apply", cluster.folder / "grown.toml")


def read(cluster, name, start, end, truth):
    report = json.loads(cluster.api(f"/api/jobs/{name}/releases/{start}/{end}"))
    row = rows_of(report)["ios",]
    print(
        name,
        "truly",
        truth,
        row["n"],
        "rate at least:",
        row["n_per_1000"]["at_least"],
        caveats(report),
        report["coverage"].get("has_schema"),
        flush=True,
    )
    return row["n"]
