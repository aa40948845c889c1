// An option of a job, declared once.
//
//     const Option side{"side", whole_number(3, 511), "The side of the window, in cells."};
//
// An analysis lists its options (analyses/analysis.h). From that list come the check of a request,
// the flags of the command line and `patchcensus describe`, from which `./dev generate` writes
// what the clients and the manual say about them.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/result.h"

namespace patchcensus {

struct Job;
struct MapInfo;

// The values that an option may have. option_types.h has the usual ones.
struct OptionType {
  std::string name;         // Clients choose a type or a widget by this.
  std::string placeholder;  // Stands for the value in --help. Empty for a flag, which has none.
  Json schema;              // As JSON Schema.

  // An error's message continues the sentence "The job's NAME ...".
  std::function<Result<>(const Json& value)> check;

  // From the command line. Text that makes no sense may stay text, for `check` to refuse.
  std::function<Result<Json>(std::string_view text)> from_text;

  bool repeats = false;  // If so, its flag may be given again, and the lists are joined.
};

enum class OutputKind { none, table, raster };

[[nodiscard]] inline const char* name_of(OutputKind kind) {
  return kind == OutputKind::table ? "table" : "raster";
}

struct Option {
  std::string name;  // In JSON, Python and R.
  OptionType type;
  std::string help;  // Whole sentences, which suit every client.
  Json fallback;     // The default, or null.
  bool is_required = false;

  // If set, the option asks for an output of its name. On the command line, that is `--NAME FILE`
  // on one machine and `--keep-NAME` on a cluster. With `fallback = true`, every job makes it.
  OutputKind output = OutputKind::none;

  std::vector<std::string> examples;  // For --help to list.
  std::string other_flag;             // In place of the name with hyphens.

  // For a member of Job, which the census reads often. A new option is read with Job::get instead.
  std::function<void(const Json& value, Job& job)> store;

  // For a raster output, its QGIS style (raster/qgis_style.h). Of the map, it may use only the
  // shape.
  std::function<std::string(const Job& job, const MapInfo& map)> style;

  // Such as --edge-depth. For an output, the flag that chooses its content, if there is a choice.
  [[nodiscard]] std::string flag() const;
};

// The request's members in the order of `options`, with the defaults added. A member that is null
// or false is left out. One that is not among the options is bad input.
[[nodiscard]] Result<Json> check_request(std::span<const Option> options, const Json& request);

[[nodiscard]] Json describe(const Option& option);

// "--" and the name, with hyphens for its underscores.
[[nodiscard]] std::string flag_named(std::string name);

}  // namespace patchcensus
