#include "analyses/request_tail.h"

#include <fmt/ranges.h>

#include "base/memory_ceiling.h"
#include "base/recent.h"
#include "base/shortcuts.h"
#include "base/text.h"
#include "census/edit_options.h"
#include "census/region_job.h"
#include "edits/drawing_cost.h"
#include "net/sha256.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr size_t most_bytes_sent = 64 << 10;
constexpr std::chrono::seconds longest_wait_for_indexing(10);

struct Tail {
  std::string_view hash;             // Of the body.
  std::string_view overlay_folders;  // One on each line.
  std::string_view key;              // If set, the body is in the store.
  std::string_view body;

  explicit Tail(std::string_view request) {
    Reader in(request.substr(json_of_request(request).size()));
    in.raw(1);
    hash = in.text();
    overlay_folders = in.text();
    key = in.text();
    body = in.rest();
  }

  [[nodiscard]] std::string text() const {
    Writer out;
    out.raw("\n");
    for (const std::string_view each : {hash, overlay_folders, key}) out.text(each);
    out.raw(body);
    return out.take();
  }
};

// Empty if it has none for that map, which no decoder accepts.
std::string_view changes_on(const std::string& folder, std::string_view body) {
  Reader in(body);
  std::vector<std::string_view> grids(in.count());
  for (std::string_view& grid : grids) grid = in.text();
  while (!in.at_end()) {
    const bool is_wanted = in.text() == folder;
    if (const uint64_t grid = in.number(); is_wanted && grid < grids.size()) return grids[grid];
  }
  return {};
}

Result<PlacedChanges> load(const Tail& tail, const std::string& folder, Store& store) {
  if (tail.key.empty()) return decode_changes(changes_on(folder, tail.body));
  const auto decode = [&](std::string_view sealed) -> Result<PlacedChanges> {
    TRY_ASSIGN(const std::string_view request, unseal(request_tag, sealed));
    const Tail stored(request);
    if (stored.hash != tail.hash) return fail(Problem::damaged, "holds other edits");
    return decode_changes(changes_on(folder, stored.body));
  };
  note_taken(Shortcut::changes_from_the_store);
  return read_promised(store, std::string(tail.key), submit_again, decode);
}

using SharedChanges = std::shared_ptr<const IndexedChanges>;
using MakeChanges = std::function<Result<SharedChanges>()>;

// Whichever thread frees them, that is no gain for its own task.
struct ChargedChanges {
  IndexedChanges changes;
  MemoryMeter meter;

  ~ChargedChanges() {
    const MeteredMemory metered(meter);
    const IndexedChanges freed = std::move(changes);
  }
};

// Requires: this thread's meter is that of Recent::get, which so learns their size.
Result<SharedChanges> charged(MemoryMeter* of_task,
                              const std::function<Result<IndexedChanges>()>& make) {
  const auto kept = std::make_shared<ChargedChanges>();
  Result<IndexedChanges> made;
  const int64_t bytes = make_for_all_tasks(of_task, [&] { made = make(); });
  TRY_ASSIGN(kept->changes, std::move(made));
  kept->changes.memory_bytes = std::max<int64_t>(bytes, 0);
  kept->meter.part.set(bytes);
  meter_of_this_thread()->held_bytes += bytes;
  return SharedChanges(kept, &kept->changes);
}

// Every task of a job needs them, so the latest are kept whatever their size, unlike in a Memo.
Recent<IndexedChanges>& recent_changes() {
  static auto& recent = *new Recent<IndexedChanges>(64, 128 << 20);
  return recent;
}

// Tasks that come together wait for the first, unless its read hangs. A copy that any task still
// holds serves too, even if other jobs have pushed it out of the recent ones.
Result<SharedChanges> only_copy(const std::string& key, const MakeChanges& make) {
  static std::timed_mutex mutex;
  static auto& held = *new std::map<std::string, std::weak_ptr<const IndexedChanges>>();
  const std::unique_lock turn(mutex, std::chrono::system_clock::now() + longest_wait_for_indexing);
  if (!turn) return make();
  std::erase_if(held, [](const auto& each) { return each.second.expired(); });
  if (SharedChanges known = held[key].lock()) return known;
  TRY_ASSIGN(SharedChanges made, make());
  held[key] = made;
  return made;
}

}  // namespace

std::string tail_with(const ChangesOnMaps& changes) {
  Writer out;
  size_t bytes = most_bytes_sent;  // For the folders.
  for (const std::string& grid : changes.on_each_grid) bytes += grid.size();
  out.reserve(bytes);
  out.number(changes.on_each_grid.size());
  for (const std::string& grid : changes.on_each_grid) out.text(grid);
  for (const auto& [folder, grid] : changes.grid_of_folder) {
    out.text(folder);
    out.number(grid);
  }
  const std::string body = out.take();
  const std::string hash = sha256_of(body);
  Tail tail("");
  tail.hash = hash;
  const std::string folders = fmt::format("{}", fmt::join(changes.overlay_folders, "\n"));
  tail.overlay_folders = folders;
  tail.body = body;
  return tail.text();
}

std::string with_tail_left_in_store(std::string request, const std::string& key) {
  Tail tail(request);
  if (tail.body.size() <= most_bytes_sent) return request;
  tail.key = key;
  tail.body = {};
  return std::string(json_of_request(request)) + tail.text();
}

Result<PlacedChanges> placed_changes_in(std::string_view request, const std::string& folder,
                                        Store& store) {
  return load(Tail(request), folder, store);
}

Result<double> cost_of_tail(std::string_view request, const std::string& folder, const MapInfo& map,
                            const Rect& rect) {
  TRY_ASSIGN(const PlacedChanges placed, decode_changes(changes_on(folder, Tail(request).body)));
  return cost_of_drawing(placed, map, rect);
}

// While the last grid's are indexed, the shapes of all are there once more as they were stored.
Result<> check_room_for(const IndexedChanges& changes, size_t grids) {
  const uint64_t bytes = (grids > 1 ? 2 * grids : 1) * changes.memory_bytes;
  if (grids > 1 ? is_below_ceiling(bytes) : bytes <= limit_of_all_tasks_bytes()) return {};
  return fail(
      Problem::bad_input,
      "The edits and barriers need {} MiB of memory, and a node has {} for its tasks; {}, or "
      "ask an admin to raise task_memory_bytes.",
      bytes >> 20, limit_of_all_tasks_bytes() >> 20,
      grids > 1 ? "send a job for the maps of each grid" : "simplify them");
}

void drop_idle_changes(int rounds) {
  recent_changes().drop_idle("", rounds);
}

Result<OpenChanges> changes_in(const Order& order, const Job& job, const MapInfo& map, Store& store,
                               const OpenMap& open_map, bool is_root) {
  const Tail tail(order.request);
  const std::string& folder = order.map_folders.front();
  TRY_ASSIGN(const auto as_imported, open_map(folder));
  const std::string key =
      fmt::format("{} {} {}", tail.hash, job.map_units, grid_key(as_imported->info()));
  const MakeChanges index = [&, of_task = meter_of_this_thread()] {
    return charged(of_task, [&]() -> Result<IndexedChanges> {
      TRY_ASSIGN(PlacedChanges placed, load(tail, folder, store));
      return indexed(std::move(placed), map);
    });
  };
  const bool is_small = tail.key.empty() && tail.body.size() <= most_bytes_sent;
  OpenChanges changes;
  TRY_ASSIGN(changes.indexed,
             recent_changes().get(key, [&] { return is_small ? index() : only_copy(key, index); }));
  if (is_root && !is_small) std::ignore = recent_changes().take(key);
  TRY(check_room_for(*changes.indexed, /*grids=*/1));
  const auto folders = split(tail.overlay_folders, '\n');
  for (const Overlay& choice : overlays_of(job)) {
    const std::string own(folders.at(changes.overlays.size()));
    TRY_ASSIGN(changes.overlays.emplace_back(choice).cells, open_map(own));
  }
  return changes;
}

}  // namespace patchcensus
