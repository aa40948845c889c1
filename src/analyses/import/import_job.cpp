#include "analyses/import/import_job.h"

#include "analyses/import/reclassed_source.h"
#include "census/class_styles.h"
#include "census/legend_rules.h"
#include "edits/corrected_map.h"
#include "edits/edited_source.h"
#include "raster/vector/place_changes.h"

namespace patchcensus {

const std::vector<Option>& import_options() {
  static const std::vector options{census_option("reclass"),   census_option("group"),
                                   census_option("legend"),    census_option("burn"),
                                   census_option("loss_year"), census_option("years")};
  return options;
}

Result<Job> job_of_import(const Json& source) {
  Json request = Json::object();
  for (const Option& option : import_options()) {
    if (source.contains(option.name)) request[option.name] = source[option.name];
  }
  return job_from_json(request, import_options());
}

Result<std::shared_ptr<const CellSource>> with_classes_of(Job job,
                                                          std::shared_ptr<const CellSource> source,
                                                          bool is_applied) {
  TRY(check_legend(job, source->info()));
  TRY(compare_legend(job, *source));
  if (to_string(job.reclass).size() > max_recoding_bytes) {
    return fail(Problem::bad_input, "An import's reclass may have 2 MiB of rules; join some.");
  }
  if (!changes_classes(job)) return source;
  return reclassed_source(source, job.reclass, styles_of(job, source->info()), is_applied);
}

Result<std::shared_ptr<const CellSource>> with_changes(
    std::shared_ptr<const CellSource> corrections, std::span<const OverlayChoice> overlays,
    Shapes edits, const Reclass& reclass, const CodedMap& map) {
  if (overlays.empty() && edits.empty()) return corrections;
  GivenChanges given{std::move(edits)};
  EditTerms terms{.overlays = {overlays.begin(), overlays.end()}};
  for (const Overlay& each : overlays) given.overlays.push_back(each.cells->info());
  TRY(check_changes(given, map.info));
  Reclass confirming;  // The other rules are for the tiles.
  for (const auto& [from, to] : reclass.singles) {
    if (from == to) confirming.singles[from] = to;
  }
  const std::set<Code> codes = classes_of_edits(given, overlays);
  TRY(check_codes_of_edits(codes, confirming, map));
  if (codes.contains(unchanged_code) || codes.contains(unconfirmed_gap_code))
    return corrections_hold_reserved_code();
  TRY_ASSIGN(PlacedChanges placed, place_changes(std::move(given), map.info));
  TRY_ASSIGN(IndexedChanges ready, indexed(std::move(placed), map.info));
  return edited(std::move(corrections), std::make_shared<IndexedChanges>(std::move(ready)),
                std::move(terms));
}

}  // namespace patchcensus
