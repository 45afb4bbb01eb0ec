"""Prints `guildhall/__init__.pyi`, from the installed package.

UniFFI sets the variants of enums and errors at run time, where no type checker sees them.
"""

import enum
import importlib
import inspect
import re
from collections.abc import Iterator
from typing import Any

START = """# Written by write_stubs.py.
import enum
from collections.abc import AsyncIterator
from typing import overload

@overload
def each(feed: Session) -> AsyncIterator[Event]: ...
@overload
def each(feed: Texts) -> AsyncIterator[TextMessage]: ...
"""


def plain(annotation: str) -> str:
    annotation = re.sub(r"^typing\.Union\[object, (.*)\]$", r"\1", annotation)
    annotation = re.sub(r"^typing\.Optional\[(.*)\]$", r"\1 | None", annotation)
    return annotation.replace("typing.List", "list")


def typed(it: inspect.Parameter) -> str:
    # Only the text of an error comes with no annotation.
    return f"{it.name}: {'str' if it.annotation is it.empty else plain(it.annotation)}"


def declaration(name: str, function: Any, first: str = "self") -> str:
    signature, parts = inspect.signature(function), [first] if first else []
    for it in list(signature.parameters.values())[len(parts) :]:
        if it.kind is it.KEYWORD_ONLY and "*" not in parts:
            parts.append("*")
        parts.append(typed(it) + ("" if it.default is it.empty else " = ..."))
    result = "None" if name == "__init__" else plain(signature.return_annotation)
    word = "async def" if inspect.iscoroutinefunction(function) else "def"
    return f"{word} {name}({', '.join(parts)}) -> {result}: ..."


def members(kind: type) -> Iterator[str]:
    if issubclass(kind, enum.Enum):
        yield from (f"{it.name} = {it.value}" for it in kind)
        return
    variants = {name: it for name, it in vars(kind).items() if isinstance(it, type)}
    for name, variant in variants.items():
        yield from stub(name, variant, kind.__name__)
    for name, it in {} if variants else vars(kind).items():
        if isinstance(it, classmethod) and not name.startswith("_"):
            yield from ("@classmethod", declaration(name, it.__func__, "cls"))
        elif name == "__init__" and "args" not in inspect.signature(it).parameters:
            # A record or a variant keeps each argument as a field.
            fields = inspect.signature(it).parameters.values()
            kept = (field for field in fields if field.name in it.__code__.co_names)
            yield from map(typed, kept)
            yield declaration(name, it)
        elif inspect.isfunction(it) and not name.startswith("_"):
            yield declaration(name, it)


def stub(name: str, kind: type, base: str = "") -> Iterator[str]:
    for parent, word in ((enum.Enum, "enum.Enum"), (Exception, "Exception")):
        base = base or (word if issubclass(kind, parent) else "")
    yield f"class {name}({base}):" if base else f"class {name}:"
    yield from (f"    {line}" for line in list(members(kind)) or ["..."])


native = importlib.import_module("guildhall._native.guildhall")
print(START)
for name in sorted(it for it in native.__all__ if not it.endswith(("Protocol", "Impl"))):
    it = getattr(native, name)
    print(*stub(name, it) if isinstance(it, type) else [declaration(name, it, "")], "", sep="\n")
