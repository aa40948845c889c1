// A code must mean one thing in all that a job reads: two dates, a series, edits and a mask.
//
// This gives the job and its maps to the rules in src/describe. One machine and a cluster's
// admission both ask here, so a worker never has to.
#pragma once

#include "census/job.h"
#include "describe/compare_classes.h"
#include "grid/source.h"

namespace patchcensus {

struct CodedMap {
  const MapInfo& info;
  std::span<const Code> classes;
  bool has_all_classes = true;    // Otherwise they are a sample's.
  std::string_view saved_legend;  // As in a MapRecord, if the job takes it.
  std::string_view passed_over;   // That legend, if the job has another. Its names still count.
};

[[nodiscard]] CodedMap codes_of(const CellSource& map);

// `is_taken` if the job also leaves out that legend's no-data.
void add_legend(const Json& legend, bool is_taken, MapClasses& map);

// The options with which the user has settled what codes mean.
struct CodeOptions {
  const Job& job;
  bool names_a_legend = job.request.contains("legend");  // And not only takes a saved one.
};

[[nodiscard]] SettledNames names_settled_by(const CodeOptions& options);
[[nodiscard]] ClassTerms class_terms_of(const CodeOptions& options);

[[nodiscard]] Result<> check_codes_of_dates(const CodeOptions& options, const CodedMap& before,
                                            const CodedMap& after);

// The maps of a series may follow several schemes, unless an option names classes in all of them.
class SeriesOfCodes {
 public:
  [[nodiscard]] Result<> add(const CodeOptions& options, const CodedMap& map);
  [[nodiscard]] Result<> add(const CodeOptions& options, const MapClasses& map);

 private:
  std::vector<MapClasses> names_;  // Of the maps so far, each once.
};

// For the classes of edits, to which `rules` are applied next.
[[nodiscard]] Result<> check_codes_of_edits(const std::set<Code>& codes, const Reclass& rules,
                                            const CodedMap& map);

// For those of a job, whose groups are formed next.
[[nodiscard]] Result<> check_codes_of_edits(const std::set<Code>& codes, const Job& job,
                                            const CodedMap& map);

// For the class that a ranking gives its candidates. Any other job passes.
[[nodiscard]] Result<> check_code_to_rank(const Job& job, const CodedMap& map);

// `rule` is that of a mask.
[[nodiscard]] Result<> check_codes_of_mask(const Reclass& rule, const CodedMap& mask);

}  // namespace patchcensus
