"""How a check-in ends when a check fails."""


class Refusal(Exception):
    def __init__(self, code, why=""):
        super().__init__(f"{code}: {why}")
        self.code, self.why = code, why


def require(condition, code, why=""):
    if not condition:
        raise Refusal(code, why)
