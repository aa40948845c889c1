"""MkDocs hooks that let the same Markdown read well in the repository and on the site."""

import os
import re
from fnmatch import fnmatch
from pathlib import Path

from mkdocs.structure.files import File

ROOT = Path(__file__).resolve().parent.parent
DOCS = ROOT / "docs"
PATTERNS = "journal/*.md", "tests/**/README.md", "web/README.md", "CHANGELOG.md", "CONTRIBUTING.md", "SECURITY.md"
PAGES_OUTSIDE_DOCS = [page for pattern in PATTERNS for page in sorted(ROOT.glob(pattern))]


def place_on_site(path):
    """None for a file that the site lacks, such as source code."""
    if path.is_relative_to(DOCS):
        return path.relative_to(DOCS) if path.suffix != ".py" else None
    return path.relative_to(ROOT) if path in PAGES_OUTSIDE_DOCS else None


def expand_stars(entry, pages):
    if isinstance(entry, dict):
        return {title: expand_stars(below, pages) for title, below in entry.items()}
    if not isinstance(entry, list):
        return entry
    expanded = []
    for item in entry:
        if isinstance(item, str) and "*" in item:
            expanded += [page for page in pages if fnmatch(page, item) and page not in entry]
        else:
            expanded.append(expand_stars(item, pages))
    return expanded


def on_files(files, config):
    for page in PAGES_OUTSIDE_DOCS:
        files.append(File.generated(config, str(place_on_site(page)), abs_src_path=str(page)))
    config.nav = expand_stars(config.nav, [page.src_uri for page in files.documentation_pages()])
    return files


def on_page_markdown(markdown, page, config, files):
    source = Path(page.file.abs_src_path)
    if source.parent.name == "journal":
        # The journal is twice as long as the manual, and would bury its answers.
        page.meta["search"] = {"exclude": True}

    def relink(link):
        text, path, anchor = link.groups()
        target = place_on_site((source.parent / path).resolve())
        if target is None:
            return text
        return f"[{text}]({os.path.relpath(target, place_on_site(source).parent)}{anchor})"

    return re.sub(r"\[([^\[\]]*)\]\((?!\w+:)([^)#\s]+)([^)]*)\)", relink, markdown)
