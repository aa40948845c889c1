// A code must mean one thing in all that a job reads: two dates, a series, edits and a mask.
//
// Three things tell what a map's code means: its name, whether it is no-data, and what the map's
// import made of it. Where two inputs disagree, the job is refused until an option settles it.
// One machine and a cluster's admission both ask here, so a worker never has to.
#pragma once

#include "census/job.h"
#include "grid/class_names.h"
#include "grid/source.h"

namespace patchcensus {

struct CodedMap {
  const MapInfo& info;
  std::span<const Code> classes;
  bool has_all_classes = true;    // Otherwise they are a sample's, or none.
  std::string_view saved_legend;  // As in a MapRecord, if the job takes it.
  std::string_view passed_over;   // That legend, if the job has another. Its names still count.
};

[[nodiscard]] CodedMap codes_of(const CellSource& map);

// All of an import's classes. Of a file's, those that were sampled or have been read since.
[[nodiscard]] std::vector<Code> classes_found_in(const CellSource& map);

// The options with which the user has settled what codes mean.
struct CodeOptions {
  const Job& job;
  bool names_a_legend = job.request.contains("legend");  // And not only takes a saved one.
};

[[nodiscard]] SettledNames names_settled_by(const CodeOptions& options);

[[nodiscard]] Result<> check_codes_of_dates(const CodeOptions& options, const CodedMap& before,
                                            const CodedMap& after);

// The maps of a series may follow several schemes, unless an option names classes in all of them.
class SeriesOfCodes {
 public:
  [[nodiscard]] Result<> add(const CodeOptions& options, const CodedMap& map);

 private:
  std::vector<Legend> names_;  // Of the maps so far, each once.
};

// For the rules of each import, the classes of the maps that have them, or none if not known.
using ClassesByRules = std::map<std::string, std::set<Code>>;

// The classes of a request's results that a client must not pair by their codes, because the maps'
// imports contradict each other as those of two dates must not. Thresholds may differ here, since a
// series may be about just that.
[[nodiscard]] Result<std::set<Code>> unlike_classes(const ClassesByRules& imports,
                                                    const Json& request);

// For the classes of edits, to which `rules` are applied next.
[[nodiscard]] Result<> check_codes_of_edits(const std::set<Code>& codes, const Reclass& rules,
                                            const CodedMap& map);

// For those of a job, whose groups are formed next.
[[nodiscard]] Result<> check_codes_of_edits(const std::set<Code>& codes, const Job& job,
                                            const CodedMap& map);

// For the class that a ranking gives its candidates. Any other job passes.
[[nodiscard]] Result<> check_code_to_rank(const Job& job, const CodedMap& map);

// `rule` is that of a MaskChoice.
[[nodiscard]] Result<> check_codes_of_mask(const Reclass& rule, const CodedMap& mask);

}  // namespace patchcensus
