"""Subjects with versions and references, for the stand-in registry."""


def register(registry, subject, version, schema, *references, kind="AVRO"):
    """Returns a reference to the version, and the frame of its records."""
    frame = registry.add(schema, kind, references)
    number = int.from_bytes(frame[1:], "big")
    answer = registry.answers[f"/schemas/ids/{number}"] | {"id": number, "subject": subject, "version": version}
    registry.answers[f"/subjects/{subject}/versions/{version}"] = registry.answers[f"/subjects/{subject}/versions/latest"] = answer
    return {"name": subject, "subject": subject, "version": version}, frame
