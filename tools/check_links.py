"""Fails if a Markdown file of the repository links to a file or a heading that does not exist."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def prose_of(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors_of(page):
    prose = prose_of(page)
    headings = re.findall(r"^#+ (.*)", prose, re.MULTILINE)
    slugs = {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}
    return slugs | set(re.findall(r'<a id="(.*?)"', prose))


def broken_links(page):
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`.*?`", "", prose_of(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors_of(target)):
            yield f"{page.relative_to(ROOT)}: {link} leads nowhere"


def main():
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "*.md"]
    pages = [ROOT / name for name in subprocess.check_output(listing, cwd=ROOT, text=True).split()]
    problems = [problem for page in pages if page.exists() for problem in broken_links(page)]
    sys.exit("\n".join(problems) or None)


if __name__ == "__main__":
    main()
