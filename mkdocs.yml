# The manual as a site: ./dev docs. tools/site_hooks.py adds the journal, and expands each `*`.
site_name: patchcensus
site_dir: build/site
use_directory_urls: false
hooks: [tools/site_hooks.py]
exclude_docs: "*.py"

theme:
  name: material
  font: false
  icon: {logo: material/forest}
  palette: {primary: teal, accent: teal}
  features: [navigation.tabs, navigation.sections, navigation.footer, content.code.copy]

markdown_extensions:
  - toc: {permalink: true}
  - pymdownx.highlight
  - pymdownx.superfences:
      custom_fences:
        - {name: mermaid, class: mermaid, format: !!python/name:pymdownx.superfences.fence_code_format ""}

validation:
  anchors: warn

# A `*` stands for the pages that are not named elsewhere, so a new page needs no line here.
nav:
  - Using it:
      - Overview: index.md
      - Tutorial: tutorial.md
      - How to: [guide/install.md, guide/from-fragstats.md, guide/python.md, guide/r.md, guide/qgis.md, guide/regions.md, guide/years.md, guide/*, guide/synth.md]
      - Reference: [reference/interface.md, reference/metrics.md, reference/rasters.md, reference/*]
      - Explanation: [explanation/how-it-works.md, explanation/*]
  - Operations: [operations/operations.md, operations/*, SECURITY.md]
  - Internals: [internals/*, tests/*, web/*, CONTRIBUTING.md, CHANGELOG.md]
  - Journal: [journal/README.md, journal/*]
