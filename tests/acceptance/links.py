"""Checks that each relative link in the Markdown files names an existing file and heading."""

import re
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
CODE_BLOCK = re.compile(r"^ *```.*?^ *```$", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)")


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


def list_anchors(page: Path) -> set[str]:
    """Derives the anchors from the headings, as GitHub does."""
    headings = HEADING.findall(read_prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(page: Path) -> list[str]:
    broken_links = []
    for path, anchor in RELATIVE_LINK.findall(CODE_SPAN.sub("", read_prose(page))):
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{page.relative_to(REPOSITORY)}: broken link to {path}#{anchor}")
    return broken_links


def main() -> int:
    pages = subprocess.check_output(["git", "ls-files", "*.md"], cwd=REPOSITORY, text=True).split()
    broken_links = [link for page in pages for link in find_broken_links(REPOSITORY / page)]
    print(*broken_links, f"{len(pages)} pages, {len(broken_links)} broken links", sep="\n")
    return 1 if broken_links or not pages else 0


if __name__ == "__main__":
    sys.exit(main())
