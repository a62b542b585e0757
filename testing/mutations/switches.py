"""Puts many mutants of one Rust file into one source, so that a single build serves them all.

A function that some mutants change becomes a `match` on an environment variable, with an arm for each mutant's body
and one for its own. Functions are found by rustfmt's indentation.
"""

import re
from collections import defaultdict
from collections.abc import Iterator

VARIABLE = "PAWL_MUTANT"
FUNCTION = re.compile(
    r"^(?P<indent> *)(?:pub(?:\(.*?\))? )?(?:async )?fn "
    r"(?P<signature>(?:.*[^;{}\n]\n)*?.*)\{\n"
    r"(?P<body>(?:(?P=indent) .*\n|\n)*)"
    r"(?P=indent)\}$",
    re.MULTILINE,
)
CHOICE = (
    "static MUTANT: std::sync::LazyLock<Option<usize>> = "
    f'std::sync::LazyLock::new(|| std::env::var("{VARIABLE}").ok()?.parse().ok());\n'
)


def combine(source: str, mutants: dict[int, str]) -> tuple[str, set[int]]:
    """The source with switches, and the numbers of the mutants that it holds. The others need a build each."""
    arms: dict[tuple[int, int], dict[int, str]] = defaultdict(dict)
    for start, end in bodies(source):
        for number, mutant in mutants.items():
            if mutant.startswith(source[:start]) and mutant[start:].endswith(source[end:]):
                arms[start, end][number] = mutant[start:].removesuffix(source[end:])
    for (start, end), changed in sorted(arms.items(), reverse=True):
        cases = "".join(f"Some({number}) => {{\n{body}}}\n" for number, body in changed.items())
        source = f"{source[:start]}{CHOICE}match *MUTANT {{\n{cases}_ => {{\n{source[start:end]}}}\n}}\n{source[end:]}"
    return source, {number for changed in arms.values() for number in changed}


def bodies(source: str) -> Iterator[tuple[int, int]]:
    """Leaves out functions that return `impl Trait`, whose arms would differ in type."""
    for function in FUNCTION.finditer(source):
        if not re.search(r"\) -> .*\bimpl ", function["signature"]):
            yield function.span("body")
