# needs: kafka
# fails: not introduced until edition 2024
"""Protobuf of edition 2024 is read, but not if its schema sets one of that edition's new features in braces. With CONTROL=1 it sets it with a dot."""
import os

from _specs_registry import evolving, produce, start
from harness import expect, main


def case():
    c, registry = start()
    option = "features.enforce_naming_style = STYLE_LEGACY" if os.environ.get("CONTROL") else "features = { enforce_naming_style: STYLE_LEGACY }"
    frame = registry.add(f'edition = "2024"; option {option}; message M {{ int32 id = 1; }}', "PROTOBUF")
    produce(c, evolving(c, "scans"), frame + b"\0\x08\x07")
    (row,) = c.rows("scans")
    expect(row.get("id") == 7, f"the row is {row}")


main(case)
