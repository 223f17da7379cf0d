"""Structs, lists and maps: their types as a node spells them, and their values in Arrow."""

import functools
import re

import pyarrow as pa

_TOKEN = re.compile(r"(?:`[^`]*`)+|decimal\(\d+,\d+\)|[^`<>,:]+|.")
_PLAIN = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}


def spelt(name: str) -> str:
    """Returns a field's name as it stands in a struct's type."""
    return name if re.fullmatch(r"[^\t\n\f\r :,<>`]+", name) else "`" + name.replace("`", "``") + "`"


@functools.lru_cache(maxsize=1024)
def _members(kind: str) -> dict[str, str]:
    """Returns the types of a struct's fields by their spelt names, or that of a list's or a map's values under ""."""
    members, depth, name, start = {}, 0, "", 0
    for token in _TOKEN.finditer(kind):
        depth += token[0] == "<"
        if depth == 1 and token[0] in "<:,>":
            if token[0] == ":":
                name = kind[start : token.start()]
            elif token[0] != "<":
                members[name] = kind[start : token.start()].removesuffix(" not null")
            start = token.end()
        depth -= token[0] == ">"
    return members


def type_at(kind: str, path: tuple[str, ...]) -> str:
    """Returns the type that a path leads to within another, or "". All that is within json is json."""
    for name in path:
        if kind == "json":
            break
        kind = _members(kind).get(spelt(name) if kind.startswith("struct") else "", "")
    return kind


def is_list(t: pa.DataType) -> bool:
    return isinstance(t, (pa.ListType, pa.LargeListType, pa.FixedSizeListType))


def plain_type(t: pa.DataType) -> pa.DataType:
    """Returns t without views and dictionaries, by which a slice would bring along the bytes of other rows."""
    if pa.types.is_struct(t):
        return pa.struct([field.with_type(plain_type(field.type)) for field in t])
    if pa.types.is_map(t):
        return pa.map_(plain_type(t.key_type), plain_type(t.item_type))
    if is_list(t):
        return pa.large_list(plain_type(t.value_type))
    return plain_type(t.value_type) if pa.types.is_dictionary(t) else _PLAIN.get(t, t)
