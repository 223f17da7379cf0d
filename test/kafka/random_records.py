"""Random schemas for each serializer, with values for them and what a read must then give."""

import base64
import datetime
import decimal
import itertools
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

Field = descriptor_pb2.FieldDescriptorProto
Pair = tuple[Any, Any]  # a value as its serializer takes it, and as a read gives it
EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc)


@dataclass
class Kind:
    schema: Any
    draw: Callable[[], Pair]


def same(value: Any) -> Pair:
    return value, value


def joined(pairs: dict[str, Pair]) -> Pair:
    return {name: pair[0] for name, pair in pairs.items()}, {name: pair[1] for name, pair in pairs.items()}


class Drawer:
    def __init__(self, seed: int) -> None:
        self.random, self.numbers = random.Random(seed), itertools.count()

    def whole(self, bits: int) -> Pair:
        return same(self.random.choice([0, -1, -(1 << bits - 1), (1 << bits - 1) - 1, self.random.getrandbits(bits - 1)]))

    def double(self) -> Pair:
        return same(self.random.choice([2.0, 0.1, 1e300, self.random.uniform(-1e9, 1e9)]))

    def text(self) -> Pair:
        return same(self.random.choice(["", "1200", "null", 'é\n"', "YQ=="]))

    def blob(self) -> Pair:
        value = self.random.randbytes(self.random.randrange(5))
        return value, base64.b64encode(value).decode()

    def amount(self, digits: int) -> Pair:
        value = decimal.Decimal(f"{self.random.randrange(1 - 10**digits, 10**digits)}e-2")
        return value, f"{value:f}"

    def time(self) -> Pair:
        value = EPOCH + datetime.timedelta(milliseconds=self.random.choice([253402300799000, self.random.getrandbits(42)]))
        return value, value.strftime("%Y-%m-%dT%H:%M:%S.%fZ")

    def list_of(self, kind: Kind) -> Pair:
        sent, read = self.map_of(kind)
        return list(sent.values()), list(read.values())

    def map_of(self, kind: Kind) -> Pair:
        return joined({key: kind.draw() for key in self.random.sample(["a", "b.c", "é"], self.random.randrange(4))})

    def fields(self, make: Callable[[int], Kind], depth: int) -> dict[str, Kind]:
        return {f"f{next(self.numbers)}": make(depth + 1) for _ in range(self.random.randint(1, 3) if depth else 8)}

    def avro_record(self, depth: int = 0) -> Kind:
        fields = self.fields(self.avro, depth)
        schema = {"type": "record", "name": f"R{next(self.numbers)}", "fields": [{"name": name, "type": kind.schema} for name, kind in fields.items()]}
        return Kind(schema, lambda: joined({name: kind.draw() for name, kind in fields.items()}))

    def avro(self, depth: int) -> Kind:
        if depth < 3 and self.random.random() < 0.5:
            inner, one, other = self.avro(depth + 1), self.avro_record(depth), self.avro_record(depth)

            def either() -> Pair:
                kind = self.random.choice([one, other])
                name, (sent, read) = kind.schema["name"], kind.draw()
                return (name, sent), Tagged(name, set(read))
            return self.random.choice([
                one, Kind(["null", one.schema], lambda: self.random.choice([same(None), one.draw()])), Kind([one.schema, other.schema], either),
                Kind({"type": "array", "items": inner.schema}, lambda: self.list_of(inner)), Kind({"type": "map", "values": inner.schema}, lambda: self.map_of(inner))])
        digits = self.random.choice([4, 38, 60])
        return self.random.choice([
            Kind("int", lambda: self.whole(32)), Kind("long", lambda: self.whole(64)), Kind("double", self.double), Kind("string", self.text), Kind("bytes", self.blob),
            Kind({"type": "bytes", "logicalType": "decimal", "precision": digits, "scale": 2}, lambda: self.amount(digits)),
            Kind({"type": "long", "logicalType": "timestamp-millis"}, self.time),
            Kind(["null", "long", "double", "string"], lambda: self.random.choice([same(None), self.whole(64), self.double(), self.text()]))])

    def json_object(self, depth: int = 0) -> Kind:
        fields = self.fields(self.json, depth)

        def draw() -> Pair:
            sent, read = joined({name: kind.draw() for name, kind in fields.items()})
            undeclared = self.random.choice(["more", "example.com/app", f"{next(iter(fields))}.more"])
            return sent | {undeclared: self.random.random()}, read
        return Kind({"type": "object", "title": "R", "properties": {name: kind.schema for name, kind in fields.items()}}, draw)

    def json(self, depth: int) -> Kind:
        if depth < 3 and self.random.random() < 0.5:
            inner = self.json(depth + 1)
            return self.random.choice([self.json_object(depth), Kind({"type": "array", "items": inner.schema}, lambda: self.list_of(inner)),
                                       Kind({"type": "object", "additionalProperties": inner.schema}, lambda: self.map_of(inner))])
        return self.random.choice([Kind({"type": "integer"}, lambda: self.whole(64)), Kind({"type": "number"}, self.double), Kind({"type": "string"}, self.text)])

    def protobuf(self) -> Kind:
        """Its schema is a message's class."""
        file = descriptor_pb2.FileDescriptorProto(name="random.proto", syntax="proto3")
        kind = self.message(file, 0)
        descriptor = descriptor_pool.DescriptorPool().AddSerializedFile(file.SerializeToString()).message_types_by_name[file.message_type[0].name]
        return Kind(message_factory.GetMessageClass(descriptor), kind.draw)

    def message(self, file: Any, depth: int) -> Kind:
        message = file.message_type.add(name=f"M{next(self.numbers)}")

        def single(inner_depth: int) -> Kind:
            if inner_depth < 3 and self.random.random() < 0.3:
                return self.message(file, inner_depth)
            return self.random.choice([
                Kind({"type": Field.TYPE_SINT32}, lambda: self.whole(32)), Kind({"type": Field.TYPE_INT64}, lambda: self.whole(64)),
                Kind({"type": Field.TYPE_DOUBLE}, self.double), Kind({"type": Field.TYPE_STRING}, self.text), Kind({"type": Field.TYPE_BYTES}, self.blob)])

        def add(name: str, kind: Kind) -> Callable[[], Pair]:
            form, number = self.random.choice(["single", "list", "map"]), len(message.field) + 1
            if form != "map":
                message.field.add(name=name, number=number, label=Field.LABEL_REPEATED if form == "list" else Field.LABEL_OPTIONAL, **kind.schema)
                return kind.draw if form == "single" else lambda: self.list_of(kind)
            entry = message.nested_type.add(name=f"{name.title()}Entry", options={"map_entry": True})
            entry.field.add(name="key", number=1, label=Field.LABEL_OPTIONAL, type=Field.TYPE_STRING)
            entry.field.add(name="value", number=2, label=Field.LABEL_OPTIONAL, **kind.schema)
            message.field.add(name=name, number=number, label=Field.LABEL_REPEATED, type=Field.TYPE_MESSAGE, type_name=f".{message.name}.{entry.name}")
            return lambda: self.map_of(kind)
        draws = {name: add(name, kind) for name, kind in self.fields(single, depth).items()}
        return Kind({"type": Field.TYPE_MESSAGE, "type_name": f".{message.name}"}, lambda: joined({name: draw() for name, draw in draws.items()}))


@dataclass(eq=False)
class Tagged:
    """Equals a record in a json column, under its branch's name. Decimals and times are spelt otherwise there, so consumers show its values."""
    branch: str
    fields: set[str]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, dict) and {name: set(value) for name, value in other.items()} == {self.branch: self.fields}
