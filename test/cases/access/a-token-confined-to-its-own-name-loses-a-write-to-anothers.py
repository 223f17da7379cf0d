"""Promise 1. Tokens are confined by _turntable_writer, which the nodes fill. So their bodies don't say whose rows they are.
Other writers send the same body under the same name, and each must get its own row. With CONTROL=1 the bodies differ."""
import os

from harness import Cluster, expect, main

NAMES = {
    "key": {"Idempotency-Key": "monday"},
    "number": {"Turntable-Producer": "gate", "Turntable-Sequence": "1"},
    "series": {"Turntable-Series": "monday", "Turntable-Sequence": "1"},
}


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("t", form="string", gate="string", note="string", _turntable_writer="string")
    others = {"first": c.token, "north": c.new_token("north", "append", where={"column": "gate", "value": "north"})}
    own = {name: c.new_token(name, "append", where={"column": "_turntable_writer", "value": name}) for name in ("york", "leeds")}

    def send(writer: str, form: str, name: dict[str, str]):
        row = {"form": form, "gate": "north", "note": writer if os.environ.get("CONTROL") else "open"}
        return c.append("t", [row], headers=name, token=(others | own)[writer])

    for other in [*others, "leeds"]:
        for form, name in NAMES.items():
            form, name = f"{form} of {other}", {header: value if value == "1" else f"{value}-{other}" for header, value in name.items()}
            send(other, form, name).ok()
            answer, repeat = send("york", form, name), send("york", form, name)
            writers = sorted(row["_turntable_writer"] for row in c.rows("t") if row["form"] == form)
            expect(writers == [other, "york"], f"York has used the {form} and was told {answer.text}, but the rows are those of {writers}")
            expect(repeat.ok().json()["duplicate"], f"York's repeat is told {repeat.text}")


main(case)
