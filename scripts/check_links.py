#!/usr/bin/python3
"""Checks that each relative link in the given Markdown files names an existing file and heading.

Usage: scripts/check_links.py FILE...
Prints one line per dead link, and exits with status 1 if there is any.
"""

import functools
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token


@functools.cache
def parse_markdown(path: Path) -> list[Token]:
    return MarkdownIt("commonmark").enable("table").parse(path.read_text(encoding="utf-8"))


def list_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `path`."""
    anchors = set()
    repetition_counts: Counter[str] = Counter()
    tokens = parse_markdown(path)
    for token, content in zip(tokens, tokens[1:]):
        if token.type == "heading_open":
            heading = "".join(child.content for child in content.children or [])
            anchor = re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
            count = repetition_counts[anchor]
            anchors.add(f"{anchor}-{count}" if count else anchor)
            repetition_counts[anchor] += 1
    return anchors


def list_links(path: Path) -> Iterator[tuple[int, str]]:
    """Yields the URL of each link and image, with the first line of its paragraph or table row."""
    line_number = 1
    for token in parse_markdown(path):
        if token.map:
            line_number = token.map[0] + 1
        for child in token.children or []:
            if url := child.attrGet("href") or child.attrGet("src"):
                yield line_number, str(url)


def find_link_error(path: Path, url: str) -> str | None:
    parts = urlsplit(url)
    if parts.scheme or parts.netloc:
        return None
    target = (path.parent / unquote(parts.path) if parts.path else path).resolve()
    if not target.exists():
        return "no such file"
    if parts.fragment and (
        target.suffix != ".md" or unquote(parts.fragment) not in list_anchors(target)
    ):
        return "no such heading"
    return None


def main() -> int:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    errors = [
        f"{path}:{line_number}: {url}: {error}"
        for path in map(Path, sys.argv[1:])
        for line_number, url in list_links(path)
        if (error := find_link_error(path, url))
    ]
    for error in errors:
        print(error)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
