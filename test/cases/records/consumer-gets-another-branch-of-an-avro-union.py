# fails: the double 2 came back as the long 2
# needs: kafka
"""docs/reference/kafka.md: "If two branches of an Avro union would look alike in JSON, its value is {"BRANCH": value}", and of a framed record:
"The same deserializer reads an equal value".

Two kinds of number look alike, but get no such tag. So a consumer gets the double 2.0 as a long, which is another class to Java's reader.
The value itself can change too: the float 0.1 comes back as the double 0.1, and the double 2**60 as a long that is 24 higher."""
from _specs_registry import avro, consume, evolving, from_avro, produce, record, start
from harness import expect, main

CONTROL = [(["null", "string", "double"], ("double", 2.0))]
NUMBERS = [(["null", "string", "long", "double"], ("double", 2.0)), (["long", "double"], ("double", 2.0**60)), (["float", "double"], ("float", 0.1))]


def case():
    c, registry = start()

    def changed(name, tries):
        for i, (union, value) in enumerate(tries):
            schema = record("Reading", v=union)
            sent = avro(schema, {"v": value})
            produce(c, topic := evolving(c, f"{name}{i}"), registry.add(schema) + sent)
            if (got := consume(c, topic, 1)[0][5:]) != sent:
                yield f"the {value[0]} {from_avro(schema, sent)['v']:.19g} came back as the {union[got[0] // 2]} {from_avro(schema, got)['v']!r}"

    assert not list(changed("control", CONTROL))
    wrong = list(changed("numbers", NUMBERS))
    expect(not wrong, "; ".join(wrong))


main(case)
