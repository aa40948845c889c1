// patchcensus metrics
#include <fmt/ranges.h>

#include "census/report.h"
#include "cli/command.h"
#include "cli/table.h"
#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

constexpr std::string_view page_head = R"(# Metrics

<!-- Written by `patchcensus metrics --format markdown`. Edit src/metrics, not this page. -->

Names and conventions are those of FRAGSTATS. A metric that is undefined for a class is `null`.

- No-data is no part of the landscape. Densities and shares are of the whole landscape, even for a
  class. [Background](../guide/classes.md#background) is part of its area.
- Connectivity decides only which cells form a patch. Perimeters and edges always count faces.
- Cells that are not square get true lengths. Indices that compare a perimeter with the least
  possible (`shape`, `lsi`, `nlsi`, `ai`, `clumpy`), and `cohesion`, count faces instead.
- A [longitude/latitude map](../guide/lon-lat.md) gets true areas and lengths on its ellipsoid, and shares go
  by true area. The metrics marked *in cells* count cells and faces there too, whatever their size.
- So does a map in a cylindrical projection. Where [another projection](../guide/projections.md) distorts areas or lengths by
  over a tenth, the metrics that depend on them are `null`, and refused if they are named.
- On a map that cannot be measured, such as a rotated grid in degrees, the metrics marked *metres*
  are `null`, and the rest count cells and faces.
- Those marked *cores* are of [core areas](../guide/core-areas.md). Ask for them with `--edge-depth`, or by name.
- Ask for the medians (`_md`) with `--medians`, or by name. 
- Those marked *measure* summarize a [patch metric](../guide/patch-metrics.md) that takes longer to find. Ask
  for them by name, for all but the median by its name alone (`--metrics circle`), or with
  `--metrics measures`. `--metrics everything` leaves nothing out.
- All the rest are reported by default.

| Name | Level | Unit | Marks | Title | Definition |
|---|---|---|---|---|---|
)";

std::string marks_of(const Metric& metric) {
  std::vector<std::string> marks;
  if (metric.needs_metres) marks.emplace_back("metres");
  if (metric.counts_cells) marks.emplace_back("in cells");
  if (metric.needs_cores) marks.emplace_back("cores");
  if (metric.measure) marks.emplace_back("measure");
  return fmt::format("{}", fmt::join(marks, ", "));
}

std::string sentence_of(const MeasureKind& kind) {
  return static_cast<char>(std::toupper(kind.definition[0])) + kind.definition.substr(1) + '.';
}

std::string as_markdown() {
  std::string page(page_head);
  for (const Metric& m : all_metrics()) {
    page += fmt::format("| `{}` | {} | {} | {} | {} | {} |\n", m.name, level_text(m.level), m.unit,
                        marks_of(m), m.title, m.definition);
  }
  page +=
      "\n## For each patch\n\n`--patch-metrics` adds these columns to the patch table.\n\n"
      "| Name | Columns | Unit | Needs | Definition |\n|---|---|---|---|---|\n";
  for (const MeasureKind& m : all_measures()) {
    page += fmt::format("| `{}` | `{}` | {} | {} | {} |\n", m.name, fmt::join(m.columns, "`, `"),
                        m.unit, m.option.empty() ? "" : '`' + flag_named(m.option) + '`',
                        sentence_of(m));
  }
  return page;
}

std::string as_text() {
  std::string text;
  for (const Metric& m : all_metrics()) {
    text += fmt::format("{:<10} {}{} [{}]\n{:<10} {}\n", m.name, m.title,
                        m.unit.empty() ? "" : ", " + m.unit, level_text(m.level), "", m.definition);
  }
  text += "\nFor each patch, with --patch-metrics:\n\n";
  for (const MeasureKind& m : all_measures()) {
    text += fmt::format("{:<10} {}{}\n{:<10} {}\n", m.name, m.title,
                        m.unit.empty() ? "" : ", " + m.unit, "", sentence_of(m));
  }
  return text;
}

}  // namespace

void add_metrics_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("metrics", "List the metrics, with units and meanings");
  const auto format = std::make_shared<std::string>("table");
  command.add_option("--format", *format)->check(CLI::IsMember({"table", "json", "markdown"}));
  on_run(command, [format] {
    if (*format == "json") return print_to_stdout(describe_metrics().dump(1) + '\n');
    return print_to_stdout(*format == "markdown" ? as_markdown() : as_text());
  });
}

}  // namespace patchcensus
