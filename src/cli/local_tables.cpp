#include "cli/local_tables.h"

#include "analyses/index_builders.h"
#include "base/first_error.h"
#include "base/in_parallel.h"
#include "census/imported_map.h"
#include "census/reuse.h"
#include "cli/progress_bar.h"

namespace patchcensus {
namespace {

std::string folder_of_tables(const PackedMap& map) {
  return fmt::format("tables-{:016x}/", map.manifest().checksum);
}

// Each grain of its work area is a leaf.
Result<Outcome> run_pass_of_builder(const Workload& pass, int threads) {
  const WorkArea area = pass.work_area({});
  std::vector<Part> parts;
  for (int64_t col = 0; col < area.bounds.cols; col += area.grain.cols)
    parts.emplace_back().branch.rect = {col, 0, area.grain.cols, area.bounds.rows};
  std::vector<std::string> answers(parts.size());
  ProgressBar bar("Building tables", parts.size());
  const ProgressSink progress = bar.sink();
  FirstError error;
  in_parallel(threads, parts.size(), [&](const auto& next) {
    for (auto leaf = next(); leaf && !error.failed(); leaf = next()) {
      LeafWatch watch;
      error.note(pass.run_leaf(parts[*leaf].branch.rect, watch).map([&](const Product& product) {
        answers[*leaf] = product.bytes;
      }));
      if (progress) progress(1);
    }
  });
  TRY(error.result());
  TRY_ASSIGN(const Product all, pass.combine(parts, answers));
  return pass.conclude(all.bytes);
}

}  // namespace

Result<> build_local_tables(const std::string& folder, int threads) {
  TRY_ASSIGN(const std::shared_ptr<Store> store, open_store({.location = folder}));
  TRY_ASSIGN(const std::shared_ptr map, open_imported_map(store, "", cache_of_folder(folder)));
  IndexInputs inputs{.maps = {map},
                     .map_folders = {""},
                     .store = store,
                     .folder = folder_of_tables(*map),
                     .request = {{"legends", Json::array()}}};
  for (std::optional<std::string> next = ""; next;) {
    inputs.carried = *next;
    TRY_ASSIGN(const auto pass, builder_of(tables_kind)->open(inputs));
    TRY_ASSIGN(const Outcome outcome, run_pass_of_builder(*pass, threads));
    next = outcome.next_pass;
  }
  TRY_ASSIGN(const auto objects, store->list(inputs.folder));
  for (const ObjectInfo& object : objects) {
    if (object.key.starts_with(inputs.folder + "scratch")) TRY(store->remove(object.key));
  }
  return {};
}

void offer_local_tables(Inputs& inputs) {
  const PackedMap* const map = inputs.map->imported();
  if (map == nullptr || !may_reuse(inputs.job)) return;
  const std::string folder = folder_of_tables(*map);
  if (!map->store().get_range(folder + derived_head, 0, 1)) return;
  inputs.derived = {{tables_kind, folder}};
  inputs.store_of_derived = borrowed(map->store());
}

}  // namespace patchcensus
