// An index job builds what its maps lack, one index at a time, and lists each as soon as it is
// whole. So an attempt that takes over from another loses only the index that was under way.
#include "control/scheduling/attempt.h"
#include "control/store_layout.h"
#include "store/circuit_breaker.h"

namespace patchcensus {
namespace {

constexpr Duration pause_before_listing_again = std::chrono::milliseconds(20);

// A store that was restored from a copy may lack some of what the ledger lists.
Result<std::set<std::string>> incomplete_among(Store& store,
                                               const std::map<std::string, uint64_t>& sizes) {
  std::set<std::string> folders;
  for (const auto& [folder, listed_bytes] : sizes) {
    const Result<uint64_t> bytes = bytes_of_index(store, folder);
    if (!bytes && is_outage(bytes.error())) return fail(bytes.error());
    if (bytes != listed_bytes) folders.insert(folder);
  }
  return folders;
}

}  // namespace

void Attempt::look_at_listed_indexes() {
  if (indexes_.has_looked) return build_next_index();
  std::map<std::string, uint64_t> sizes;
  for (const BoundMap& bound : job_.record.maps) {
    const LiveMap map = still_named(context_.live(), bound);
    if (map == nullptr) continue;
    for (const ListedIndex& index : map->record.indexing.listed)
      sizes[index.folder] = index.size_bytes;
  }
  call_store([&store = context_.store, sizes] { return incomplete_among(store, sizes); },
             [this](const Result<std::set<std::string>>& faulty) {
               if (retries(faulty, &Attempt::look_at_listed_indexes)) return;
               if (!faulty) return end_as_failed(faulty.error());
               indexes_.faulty = *faulty;
               indexes_.has_looked = true;
               build_next_index();
             });
}

// One that is withdrawn again meanwhile is left to a later job, or this one might never end.
void Attempt::build_next_index() {
  auto lacking = lacking_indexes(context_, job_.record, indexes_.faulty);
  std::erase_if(lacking, [&](const auto& build) { return indexes_.built.contains(build.recipe); });
  indexes_.lacking = lacking.size();
  if (!lacking.empty()) {
    indexes_.build = std::move(lacking.front());
    return compute();
  }
  name_ = context_.surroundings.random_id();
  const Json run{{"seconds", std::chrono::duration<double>(age()).count()},
                 {"core_seconds", indexes_.core_seconds}};
  result_ = std::make_shared<const Outcome>(
      Outcome{.document = {{"built", indexes_.report}, {"run", run}}});
  save();
}

Order Attempt::order_of_index() const {
  const JobRecord& job = job_.record;
  Order order{.job_id = job.id,
              .kind = indexes_.build.kind,
              .request = indexes_.build.request,
              .output_folder = index_folder(job.id, name_),
              .user = job.user,
              .stamp = stamp_,
              .probe_folder = doubts_workers_ ? probe_folder(job.id, name_) : "",
              .submitted_ms = static_cast<uint64_t>(job.submitted_ms),
              .needs_usual_leaves = true,
              .gives_way = true};
  for (const BoundMap& map : indexes_.build.maps) order.map_folders.push_back(map.folder);
  return order;
}

// It needs no proof that all of it has arrived. A reader that misses a part has it withdrawn.
void Attempt::measure_index() {
  const std::string folder = index_folder(job_.record.id, name_);
  call_store([&store = context_.store, folder] { return bytes_of_index(store, folder); },
             [this, folder](const Result<uint64_t>& bytes) {
               if (retries(bytes, &Attempt::measure_index)) return;
               if (!bytes) return on_failure(bytes.error());
               const IndexBuild& build = indexes_.build;
               list_index({build.kind, folder, build.recipe,
                           static_cast<uint32_t>(build.maps.size()), *bytes});
             });
}

// After an unknown outcome, a folder that is listed, withdrawn and listed again is still whole,
// since the collector spares all folders of a pending job.
void Attempt::list_index(const ListedIndex& index) {
  auto listing = listing_of(context_, job_, indexes_.build, index);
  if (!listing && listing.error().problem != Problem::not_found)
    return end_as_failed(listing.error());
  if (!listing) return on_listed(index);
  const auto again = while_alive([this, index](const Result<>& /*caught_up*/) {
    context_.loop.after(pause_before_listing_again,
                        while_alive([this, index] { list_index(index); }));
  });
  context_.ledger.transact(
      std::move(*listing), while_alive([this, index, again](const Result<Answer>& answer) {
        answer && answer->held ? on_listed(index) : context_.ledger.catch_up(again);
      }));
}

void Attempt::on_listed(const ListedIndex& index) {
  indexes_.built.insert(index.recipe);
  Json names = Json::array();
  for (const BoundMap& bound : indexes_.build.maps) {
    const LiveMap map = still_named(context_.live(), bound);
    if (map == nullptr) return begin();
    names.push_back(bound.name);
    indexes_.cells += map->record.shape.cols * map->record.shape.rows;
  }
  indexes_.report.push_back({{"kind", index.kind}, {"maps", names}, {"bytes", index.size_bytes}});
  begin();
}

}  // namespace patchcensus
