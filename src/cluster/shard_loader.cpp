#include "cluster/shard_loader.h"

#include <algorithm>

#include "cluster/failure_policy.h"

namespace patchcensus {
namespace {

// The loader's time is counted as a user's is, so that building indexes does not slow down jobs.
constexpr const char* loader_account = "/loader";

// It is no outage, which would have the loader lose another thread to the same file at once.
tl::unexpected<Error> hung() {
  return fail(Problem::failed, "A read of the store does not return.");
}

// The list keeps its maps open. A country's manifest takes 0.1 MB, and the planet's 30.
constexpr uint64_t most_bytes_of_manifests = 256 << 20;

uint64_t bytes_in_memory(const Manifest& manifest) {
  uint64_t bytes = manifest.packs.size() * sizeof(PackEntry) + manifest.info.crs_wkt.size();
  for (const auto& [code, style] : manifest.info.legend) bytes += 128 + style.name.size();
  for (const std::string& warning : manifest.info.warnings) bytes += warning.size();
  return bytes + manifest.info.nodata.values.size() * sizeof(double);
}

constexpr std::chrono::duration<double> queries_count_for = std::chrono::seconds(2);

// A file on the list takes a few microseconds, and should get only a tenth of the time.
Duration pause_for(const std::shared_ptr<const WantedFiles>& wanted) {
  return std::chrono::milliseconds(wanted ? wanted->files().size() / 1000 * 20 : 0);
}

}  // namespace

void ShardLoader::on_assignment(const Assignment& assignment) {
  const WorkerCache& cache = runtime_.workloads.cache();
  if (!cache.files) return warmth_.assign({{.map = MapWarmth::any_map}});
  const Assignment old = std::exchange(assignment_, assignment);
  const auto known = new_maps_to_load(old, cache.is_shared);
  const auto newest = new_maps_to_load(assignment, cache.is_shared);
  for (auto map = newest.rbegin(); map != newest.rend(); ++map) {
    if (std::ranges::find(known, *map) == known.end()) maps_.add(*map, runtime_.loop.now());
  }
  maps_.remove_if([&](const std::string& map) { return assignment.maps.is_dead(map); });
  if (old.share.pools > 0 && checksum_of(old.partners) != checksum_of(assignment.partners)) {
    settled_at_ = std::max(settled_at_, runtime_.loop.now() + timing::pools_have_settled_after);
  }
  if (assignment.maps != old.maps) remove_dead_maps_later();
  survey_after({});
}

// A control node may lag behind the ledger, so its word counts once no other has contradicted it.
// A file that comes meanwhile may be of an import that is newer than that word, so it waits anew.
void ShardLoader::remove_dead_maps_later() {
  using Files = std::unordered_set<uint64_t>;
  const auto cache = runtime_.workloads.cache().files;
  const auto remove_among = [this, cache, change = ++changes_of_maps_](Files earlier) {
    if (change != changes_of_maps_) return;
    const auto remove = [cache, maps = assignment_.maps, earlier = std::move(earlier)] {
      bool has_spared_one = false;
      cache->remove_if([&](const std::string& key) {
        if (!maps.is_dead(key)) return false;
        const bool is_new = !earlier.contains(checksum(key));
        has_spared_one |= is_new;
        return !is_new;
      });
      return has_spared_one;
    };
    offload_for(runtime_.loop, remove, [this, change](bool has_spared_one) {
      if (has_spared_one && change == changes_of_maps_) remove_dead_maps_later();
      if (is_full_) survey_after({});
    });
  };
  const auto list = [cache] { return cache->contents(); };
  offload_for(runtime_.loop, list, [this, remove_among](Files files) {
    runtime_.loop.after(timing::remove_dead_maps_after,
                        [remove_among, files = std::move(files)] { remove_among(files); });
  });
}

void ShardLoader::on_leaves_running(size_t leaves) {
  leaves_running_ = leaves;
  carry_on();
}

void ShardLoader::on_large_job(bool holds_a_task) {
  const Instant now = runtime_.loop.now();
  if (holds_a_task && now >= jobs_until_) {
    const Duration left = std::max(patience_ends_ - jobs_until_, Duration{});
    const Duration earned = timing::wait_for_jobs_per_pause * (now - jobs_until_);
    patience_ends_ = now + std::min(left + earned, timing::longest_wait_for_jobs);
  }
  jobs_until_ =
      holds_a_task ? Instant::max() : std::min(jobs_until_, now + timing::job_has_passed_after);
}

// A survey under way will find what the task missed. In a full cache, misses are to be expected.
void ShardLoader::on_use(const Order& order, bool has_missed_cache) {
  // The longer imports have gone on, the likelier it is that more maps will need the room.
  if (const Instant now = runtime_.loop.now(); order.kind == import_kind) {
    if (now > settled_at_ + timing::longest_gap_between_imports) imports_began_ = now;
    const Duration wait = std::min((now - imports_began_) / 4, timing::longest_gap_between_imports);
    settled_at_ = std::max(settled_at_, now + wait);
  }
  if (assignment_.share.pools == 0 || order.map_folders.empty()) return;
  if (has_missed_cache) note_miss(order.job_id);
  const std::vector<std::string> folders = folders_of_pass(order);
  for (auto folder = folders.rbegin(); folder != folders.rend(); ++folder) {
    is_order_new_ |=
        maps_.use(*folder, order.urgent, runtime_.loop.now(), order.form == OrderForm::job);
  }
  const bool is_loading = is_surveying_ || !work_.fetches.empty() || !work_.builds.empty();
  const bool is_news = is_order_new_ || !(order.urgent || is_full_ || is_loading);
  if (has_missed_cache && is_news) {
    survey_after(pause_for(wanted_));
  } else if (is_order_new_ || (has_missed_cache && wanted_ && !wanted_->files().empty())) {
    survey_after(timing::survey_again_after);
  }
}

void ShardLoader::on_query_leaf(Duration took) {
  cores_of_queries_ = cores_of_queries() + took / queries_count_for;
  last_query_ = runtime_.loop.now();
}

double ShardLoader::cores_of_queries() const {
  return cores_of_queries_ * std::exp((last_query_ - runtime_.loop.now()) / queries_count_for);
}

size_t ShardLoader::cores_beside_queries() const {
  return cores_ - std::min(static_cast<size_t>(std::round(2 * cores_of_queries())), cores_ * 3 / 4);
}

bool ShardLoader::holds_back(const Order& leaf, const std::list<Order>& running) const {
  if (leaf.kind != import_kind || cores_beside_queries() == cores_) return false;
  const size_t imports = std::ranges::count(running, leaf.kind, &Order::kind);
  return imports >= cores_beside_queries();
}

void ShardLoader::note_miss(const std::string& job_id) {
  const Instant now = runtime_.loop.now();
  const bool follows_another = !last_job_to_miss_.empty() && last_job_to_miss_ != job_id &&
                               now - last_miss_ < timing::load_beside_leaves_for;
  if (follows_another) in_demand_until_ = now + timing::load_beside_leaves_for;
  last_job_to_miss_ = job_id;
  last_miss_ = now;
}

bool ShardLoader::has_all_of(const std::string& map) const {
  return whole_copies_of(warmth_, checksum(map)) == MapWarmth::all_copies;
}

void ShardLoader::survey_after(Duration delay) {
  const Instant due = runtime_.loop.now() + delay;
  if (due >= survey_due_) return;
  survey_due_ = due;
  runtime_.loop.after(delay, [this] { carry_on(); });
}

void ShardLoader::survey() {
  survey_due_ = Instant::max();
  is_order_new_ = false;
  is_surveying_ = true;
  const std::vector<RankedMap> maps = maps_.ranked();
  const auto opened = std::make_shared<std::atomic<size_t>>();
  runtime_.steps.offload_or(
      "",
      [maps, assignment = assignment_, worker = worker_, &workloads = runtime_.workloads, opened] {
        return unless_out_of_memory(
            [&] { return Result<Survey>(look(maps, assignment, worker, workloads, *opened)); });
      },
      Result<Survey>(hung()),
      [this, maps, opened](Result<Survey> found) {
        is_surveying_ = false;
        // The map whose manifest hangs is left out until a job uses it.
        if (const size_t next = *opened; !found && next < maps.size()) {
          maps_.remove_if([&](const std::string& map) { return map == maps[next].folder; });
          survey_after({});
        }
        if (found) {
          wanted_ = std::move(found->wanted);
          work_ = std::move(found->work);
          warmth_ = std::move(found->warmth);
          is_full_ = false;
          if (found->lacked_store) survey_after(timing::survey_again_after);
        }
        carry_on();
      });
}

// A map that cannot be read is skipped. A job on it will report why.
ShardLoader::Survey ShardLoader::look(const std::vector<RankedMap>& maps,
                                      const Assignment& assignment, const std::string& worker,
                                      Workloads& workloads, std::atomic<size_t>& opened) {
  Survey found;
  std::vector<WantedFiles::Map> readable;
  for (uint64_t bytes = 0; const RankedMap& each : maps) {
    if (bytes > most_bytes_of_manifests) break;
    const auto map = unless_out_of_memory([&] { return workloads.open_map(each.folder); });
    ++opened;
    if (map) readable.push_back({*map, each});
    if (map) bytes += bytes_in_memory((*map)->manifest());
    found.lacked_store |= !map && is_outage(map.error());
  }
  opened = maps.size();
  const WorkerCache& cache = workloads.cache();
  found.wanted =
      std::make_shared<WantedFiles>(std::move(readable), assignment, worker, cache.is_shared);
  cache.files->want(found.wanted->keys(), found.wanted->first_spare());
  const auto cached = cache.files->contents();
  found.work = missing_of(*found.wanted, cached);
  found.warmth = found.wanted->count(cached);
  return found;
}

ShardLoader::Work ShardLoader::missing_of(const WantedFiles& wanted,
                                          const WantedFiles::Contents& cached) {
  Work work;
  std::map<std::pair<uint32_t, uint32_t>, size_t> fetch_of_pack;
  for (size_t place = 0; place < wanted.files().size(); ++place) {
    const WantedFile& file = wanted.files()[place];
    if (!file.is_ours || wanted.is_among(cached, file)) continue;
    const std::pair pack(file.map, file.pack);
    if (!is_built(file.kind)) {
      work.fetches.insert(place);
      fetch_of_pack[pack] = place;
    } else if (const auto fetch = fetch_of_pack.find(pack); fetch != fetch_of_pack.end()) {
      work.build_after_fetch.emplace(fetch->second, place);
    } else {
      work.builds.insert(place);
    }
  }
  return work;
}

// A fetch mostly waits, so each free core has one of those beside its build.
void ShardLoader::carry_on() {
  do_chores(Chores::fetch, fetches_running_, [this] { return fetches_running_ < 2 * cores_; });
  if (is_surveying_) return;
  if (runtime_.loop.now() >= survey_due_) return survey();
  while (!would_overtake_builds() && may_load_first_of(work_.fetches, fetches_running_)) {
    load_first_of(work_.fetches, fetches_running_);
  }
  while (may_load_first_of(work_.builds, builds_running_)) {
    load_first_of(work_.builds, builds_running_);
  }
  do_chores(Chores::build, chores_running_, [this] {
    const size_t running = builds_running_ + chores_running_;
    return has_free_core(running) || 4 * running < cores_;
  });
}

// Fetching is quicker than building, and would fill the room of earlier indexes with spare files.
bool ShardLoader::would_overtake_builds() const {
  return !work_.fetches.empty() && !work_.builds.empty() &&
         *work_.fetches.begin() >= std::max(wanted_->first_spare(), *work_.builds.begin());
}

bool ShardLoader::has_free_core(size_t running) const {
  return leaves_running_ + running < (running == 0 ? cores_ : cores_beside_queries());
}

void ShardLoader::do_chores(Chores::Kind kind, size_t& running,
                            const std::function<bool()>& has_room) {
  const std::shared_ptr<Chores>& chores = runtime_.workloads.cache().chores;
  while (chores && has_room()) {
    const auto chore = chores->take(kind);
    if (!chore) return;
    ++running;
    const auto work = [work = chore->work] {
      return unless_out_of_memory([&] {
        work();
        return Result<>();
      });
    };
    runtime_.steps.offload_or(
        kind == Chores::fetch ? "" : loader_account, work, Result<>(hung()),
        [this, chores, &running, name = chore->name](const Result<>& /*outcome*/) {
          chores->on_done(name);
          --running;
          carry_on();
        });
  }
}

bool ShardLoader::is_in_demand(size_t place) const {
  return runtime_.loop.now() < in_demand_until_ && place < wanted_->first_spare();
}

bool ShardLoader::may_load_first_of(const std::set<size_t>& places, size_t running) {
  if (places.empty()) return false;
  const size_t beside_leaves = &places == &work_.builds ? (cores_ + 1) / 2 : 2 * cores_;
  if (!has_free_core(running) && !(is_in_demand(*places.begin()) && running < beside_leaves))
    return false;
  const Instant resume_at = std::max(settled_at_, std::min(jobs_until_, patience_ends_));
  if (wanted_->files()[*places.begin()].copy == 0 || runtime_.loop.now() >= resume_at) return true;
  if (std::exchange(is_waiting_for_jobs_, true)) return false;
  runtime_.loop.after(timing::job_has_passed_after / 2, [this] {
    is_waiting_for_jobs_ = false;
    carry_on();
  });
  return false;
}

// The pause leaves the store free for jobs. Its length varies, so that loaders do not read in step.
void ShardLoader::load_first_of(std::set<size_t>& places, size_t& running) {
  const size_t place = places.extract(places.begin()).value();
  const WantedFile file = wanted_->files()[place];
  ++running;
  const auto load = [wanted = wanted_, file] {
    return unless_out_of_memory([&]() -> Result<bool> {
      const PackedMap& map = wanted->map_of(file);
      if (!map.has_cached(file.pack, file.kind) && !map.would_keep(file.pack, file.kind))
        return false;
      return map.add_to_cache(file.pack, file.kind);
    });
  };
  runtime_.steps.offload_or(
      is_in_demand(place) ? "" : loader_account, load, Result<bool>(hung()),
      [=, this, &running, wanted = wanted_, began = runtime_.loop.now()](const auto& had_room) {
        if (wanted == wanted_) on_loaded(place, had_room);
        recount_later();
        const auto percent = static_cast<int64_t>(50 + dice_() % 100);
        const Duration allowed =
            runtime_.loop.now() < in_demand_until_ ? timing::read_of_a_far_store : Duration{};
        const Duration took = std::max(runtime_.loop.now() - began - allowed, Duration{});
        const Duration pause = timing::pause_after_read(took) * percent / 100;
        runtime_.loop.after(is_built(file.kind) ? Duration{} : pause, [&] {
          --running;
          carry_on();
        });
        carry_on();
      });
}

void ShardLoader::on_loaded(size_t place, const Result<bool>& had_room) {
  if (!had_room) {
    if (!is_outage(had_room.error())) return;  // A job that needs this file will report it.
    work_.fetches.clear();
    survey_after(timing::survey_again_after);
  } else if (!*had_room) {
    is_full_ = true;
    survey_after(timing::survey_a_full_cache_after);
    work_.fetches.erase(work_.fetches.upper_bound(place), work_.fetches.end());
    work_.builds.erase(work_.builds.upper_bound(place), work_.builds.end());
    std::erase_if(work_.build_after_fetch, [&](const auto& both) { return both.second > place; });
  } else {
    while (const auto build = work_.build_after_fetch.extract(place)) {
      work_.builds.insert(build.mapped());
    }
  }
}

// Adding a file may have evicted others, so the only true count is one from the disk.
void ShardLoader::recount_later() {
  if (std::exchange(is_recount_due_, true)) return;
  runtime_.loop.after(timing::presence_every + pause_for(wanted_), [this] {
    is_recount_due_ = false;
    offload_for(
        runtime_.loop,
        [wanted = wanted_, cache = runtime_.workloads.cache().files] {
          return wanted->count(cache->contents());
        },
        [this, wanted = wanted_](std::vector<MapWarmth> warmth) {
          if (wanted == wanted_) warmth_ = std::move(warmth);
        });
  });
}

}  // namespace patchcensus
