// patchcensus columns. Python and R would take seconds to make an object of each of many regions,
// so they have the entries of a large result turned into columns. See journal/many-plots.md.
//
// It prints the result with a member "columns", which has a list for each of "region", "left_out",
// "class_count", "landscape.cells", "class.metrics.np" and so on. Of "regions" it keeps only the
// first, and the first few that have warnings.
#include <fmt/ranges.h>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/in_parallel.h"
#include "census/result_text.h"
#include "cli/command.h"
#include "cli/table.h"
#include "regions/json_view.h"

namespace patchcensus {
namespace {

constexpr size_t entries_at_once = 4096;
constexpr size_t most_entries_kept = 11;

class Columns {
 public:
  // `values` have commas between them.
  void add(std::string_view prefix, std::string_view key, std::string_view values) {
    // The columns come in the same order for each row, so the search begins after the last.
    for (size_t tries = 0; tries < columns_.size(); ++tries) {
      auto& [name, text] = columns_[last_ = (last_ + 1) % columns_.size()];
      if (name.starts_with(prefix) && std::string_view(name).substr(prefix.size()) == key) {
        text.append(",").append(values);
        return;
      }
    }
    columns_.emplace_back(fmt::format("{}{}", prefix, key), values);
  }

  void add(const Columns& other) {
    for (const auto& [name, text] : other.columns_) add("", name, text);
  }

  void add_entry(JsonView entry) {
    const auto [region, left_out, landscape, classes] =
        entry.members<4>({"region", "left_out", "landscape", "classes"});
    add("", "region", region.text());
    add("", "left_out", left_out.text());
    add_members("landscape.", "landscape.metrics.", landscape);
    size_t count = 0;
    for (auto each = classes.begin(); each != classes.end(); ++each, ++count) {
      add_members("class.", "class.metrics.", *each);
      add("", "class_name", (*each)["name"].text());
    }
    add("", "class_count", std::to_string(count));
  }

  [[nodiscard]] std::string text() const {
    std::string all;
    for (const auto& [name, values] : columns_) {
      all.append(fmt::format(R"({}"{}":[)", all.empty() ? "" : ",", name)).append(values) += ']';
    }
    return all;
  }

 private:
  void add_members(std::string_view prefix, std::string_view of_metrics, JsonView subject) {
    for (auto each = subject.begin(); subject.is_object() && each != subject.end(); ++each) {
      const JsonView value = *each;
      const std::string_view quoted = each.key().text();
      const std::string_view key = quoted.substr(1, quoted.size() - 2);
      if (key == "metrics") add_members(of_metrics, "", value);
      if (!value.is_object() && !value.is_array() && !value.is_string())
        add(prefix, key, value.text());
    }
  }

  std::vector<std::pair<std::string, std::string>> columns_;
  size_t last_ = 0;
};

Result<> print_columns(const std::string& path) {
  std::error_code error;
  const uintmax_t bytes = std::filesystem::file_size(path, error);
  std::string text(error ? 0 : bytes, '\0');
  std::ifstream(path).read(text.data(), std::ssize(text));
  TRY_ASSIGN(const ResultDocument result, parse_result(text));
  const auto& entries = result.regions;
  std::vector<Result<Columns>> parts((entries.size() + entries_at_once - 1) / entries_at_once);
  const auto columns_from = [&](size_t first) -> Result<Columns> {
    Columns columns;
    for (size_t i = first; i < std::min(first + entries_at_once, entries.size()); ++i) {
      TRY_ASSIGN(const JsonView entry, JsonView::of_object(entries[i]));
      columns.add_entry(entry);
    }
    return columns;
  };
  in_parallel(std::clamp<int>(std::thread::hardware_concurrency(), 1, 8), parts.size(),
              [&](auto next) {
                while (const auto i = next()) parts[*i] = columns_from(*i * entries_at_once);
              });
  Columns all;
  for (const Result<Columns>& part : parts) {
    if (!part) return fail(part.error());
    all.add(*part);
  }
  std::vector<std::string_view> kept;
  for (size_t i = 0; i < entries.size() && kept.size() < most_entries_kept; ++i) {
    if (i == 0 || entries[i].find(R"("warnings":[")") != std::string::npos)
      kept.emplace_back(entries[i]);
  }
  return print_to_stdout(fmt::format(R"({{"regions":[{}],"columns":{{{}}},{})",
                                     fmt::join(kept, ","), all.text(),
                                     result.json.dump().substr(1)));
}

}  // namespace

void add_columns_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("columns", "Print a result's regions by columns");
  const auto path = std::make_shared<std::string>();
  command.add_option("file", *path, "The JSON of one map's census")->type_name("FILE")->required();
  on_run(command, [=] { return print_columns(*path); });
}

}  // namespace patchcensus
