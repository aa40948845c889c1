#include "analyses/regions/region_attachments.h"

#include "base/bytes.h"
#include "base/first_error.h"
#include "base/in_parallel.h"
#include "census/measured_map.h"
#include "grid/projection_period.h"
#include "regions/discs.h"
#include "regions/region_subset.h"
#include "regions/threads_for_vertices.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag subset_tag = "PCsub002";

// For one task, and for all the tasks on one level of a job's tree.
constexpr size_t max_attached_bytes = 4 << 20;
constexpr double bytes_per_level = 64 << 20;

// A lead sends its polygons on to its own parts, so they would pass through the lane twice. Only a
// few are quicker that way than a write and a read.
constexpr size_t max_bytes_for_a_lead = 64 << 10;

uint64_t cells_within_bounds(const RegionSet& set, const std::vector<Part>& parts) {
  uint64_t cells = 0;
  for (const Part& part : parts) cells += intersect(part.branch.rect, set.bounds()).cell_count();
  return cells;
}

// Only the root uses several: on a worker, no memory meter would watch the others. Each holds one
// subset, and long edges can make every subset as large as the whole set.
size_t threads_for(const RegionSet& set, const std::vector<Part>& parts) {
  if (cells_within_bounds(set, parts) < set.bounds().cell_count()) return 1;
  constexpr size_t most_bytes_held = 128 << 20;
  return std::clamp<size_t>(most_bytes_held / (set.memory_bytes() + 1), 1,
                            threads_for_vertices(count_vertices(set.regions())));
}

// An attachment's first byte. The subset follows, or the checksum of the object that holds it, or a
// whole set.
constexpr char is_inline = 0;
constexpr char is_stored = 1;
constexpr char is_whole_set = 2;

// The user waits while a job's polygons are stored, and S3 takes several small objects at once
// sooner than one large one. So they are cut into slices, of which only the last is shorter.
constexpr size_t slice_bytes = 1 << 20;
constexpr size_t slices_at_once = 12;

constexpr const char* transposed_prefix = "transposed-";

std::string region_set_key(const std::string& folder, uint64_t checksum) {
  return fmt::format("{}{:016x}.regions", folder, checksum);
}

std::string key_of_slice(const std::string& key, size_t slice) {
  return slice == 0 ? key : fmt::format("{}.{}", key, slice);
}

template <class Decode>
auto fetch(Store& store, const std::string& key, Decode decode,
           const Reserve& reserve = reserve_nothing) -> decltype(decode(std::string())) {
  std::string bytes;
  for (size_t slice = 0; bytes.size() == slice * slice_bytes; ++slice) {
    TRY_ASSIGN(const auto more, get_promised(store, key_of_slice(key, slice), submit_again));
    TRY(reserve(2 * (bytes.size() + more.size())));  // They are held twice while they are decoded.
    bytes += more;
  }
  auto set = key.ends_with(region_set_key("", seal_of(bytes)))
                 ? decode(bytes)
                 : fail(Problem::damaged, "does not match its checksum");
  if (set || set.error().problem != Problem::damaged) return set;
  return damaged_object(key, set.error().message, submit_again);
}

Result<> store_sliced(Store& store, const std::string& key, std::string_view bytes,
                      size_t threads) {
  FirstError error;
  in_parallel(threads, bytes.size() / slice_bytes + 1, [&](const auto& next) {
    for (auto i = next(); i && !error.failed(); i = next()) {
      error.note(store.put(key_of_slice(key, *i), bytes.substr(*i * slice_bytes, slice_bytes)));
    }
  });
  return error.result();
}

std::string subset_for(const Branch& branch, const RegionSet& set, const Frame& frame) {
  const Rect rect = intersect(branch.rect, set.bounds());
  const Rect near = frame.neighbourhood_of(rect);
  return encode_subset(set, set.placed_polygons_for(rect, near, set.placed_polygons()), near);
}

Result<std::string> store_subset(std::string_view subset, Store& store, const std::string& folder) {
  const std::string sealed = seal(subset_tag, subset);
  TRY(store_sliced(store, region_set_key(folder, seal_of(sealed)), sealed, /*threads=*/1));
  Writer out;
  out.fixed(is_stored);
  out.fixed(seal_of(sealed));
  return out.take();
}

}  // namespace

std::string label_of_grid(const MapInfo& map) {
  Writer out;
  out.number(map.shape.cols);
  out.number(map.shape.rows);
  out.fixed(map.transform);
  out.text(map.crs_wkt);
  return fmt::format("grid-{:016x}-", checksum(out.take()));
}

bool has_label_of_grid(const std::string& key) {
  return key.find("grid-") != std::string::npos;
}

Result<std::string> store_region_set(Store& store, const std::string& folder, const RegionSet& set,
                                     bool is_transposed, const std::string& label) {
  const std::string sealed = encode(set);
  std::string key =
      region_set_key(folder + (is_transposed ? transposed_prefix : "") + label, seal_of(sealed));
  TRY(store_sliced(store, key, sealed, slices_at_once));
  return key;
}

Result<std::string> store_directory(Store& store, const std::string& folder, const PagedSet& set) {
  const std::string sealed = encode(set);
  std::string key = region_set_key(folder, seal_of(sealed));
  TRY(store_sliced(store, key, sealed, slices_at_once));
  return key;
}

Result<PagedSet> fetch_directory(Store& store, const std::string& key) {
  return fetch(store, key, decode_paged_set);
}

Result<> copy_region_set(Store& store, const std::string& key, const std::string& folder) {
  TRY_ASSIGN(auto slices, store.list(key.substr(0, key.rfind('/') + 1)));
  std::erase_if(slices, [&](const ObjectInfo& object) { return !object.key.starts_with(key); });
  if (slices.empty()) return damaged_object(key, "is missing", submit_again);
  FirstError error;
  in_parallel(slices_at_once, slices.size(), [&](const auto& next) {
    for (auto i = next(); i && !error.failed(); i = next()) {
      error.note(copy_and_compare(store, slices[*i].key, key_of_copy(slices[*i].key, folder)));
    }
  });
  return error.result();
}

std::string key_of_copy(const std::string& key, const std::string& folder) {
  return folder + key.substr(key.rfind('/') + 1);
}

Result<> check_slices_are_present(Store& store, const std::string& key) {
  TRY_ASSIGN(const auto objects, store.list(key.substr(0, key.rfind('/') + 1)));
  for (size_t slice = 0;; ++slice) {
    const ObjectInfo* found = find_promised(objects, key_of_slice(key, slice));
    if (found == nullptr)
      return damaged_object(key_of_slice(key, slice), "is missing", submit_again);
    if (found->size_bytes < slice_bytes) return {};
  }
}

Result<> check_region_set(Store& store, const std::string& key) {
  return fetch(store, key, [](std::string_view sealed) -> Result<> {
    if (is_intact(sealed)) return {};
    return fail(Problem::damaged, "does not match its checksum");
  });
}

Result<RegionSet> fetch_region_set(Store& store, const std::string& key, const Rect& window,
                                   const Reserve& reserve) {
  const auto decode = [&](const auto& sealed) {
    // The stored bytes stay meanwhile, and the reader keeps each vertex that it may meet again.
    return decode_region_set(sealed, window, in_steps([&](uint64_t bytes) {
                               return reserve(bytes + 2 * std::min<uint64_t>(sealed.size(), bytes));
                             }));
  };
  return fetch(store, key, decode, reserve);
}

Result<RegionSet> fetch_transposed_region_set(Store& store, const std::string& key,
                                              const MapInfo& map, const Rect& window,
                                              const Reserve& reserve) {
  TRY_ASSIGN(RegionSet set, fetch_region_set(store, key, window, reserve));
  if (key_of_copy(key, "").starts_with(transposed_prefix)) return set;
  TRY(reserve(2 * set.memory_bytes()));
  std::vector<Region> regions = set.regions();
  const Ruler ruler(map, map.cell);
  for (Region& region : regions) {
    for (Polygon& polygon : region.polygons) {
      for (Ring& ring : polygon) transform_ring({0, 0, 1, 0, 1, 0}, ring);
    }
    if (!region.disc || region.disc->box.rows == 0) continue;
    const auto [x, y] = transformed(map.transform, region.disc->centre.y, region.disc->centre.x);
    region.disc = placed({.centre = {x, y}, .radius_m = region.disc->radius_m}, map, ruler);
  }
  return RegionSet(std::move(regions), window);
}

Result<RegionSet> with_buffers_measured_on(const MapInfo& map, const Rect& window, RegionSet set) {
  const auto is_buffer = [](const Region& region) { return region.disc.has_value(); };
  if (set.regions().empty() || !std::ranges::all_of(set.regions(), is_buffer)) return set;
  TRY(check_unspoiled({.lengths = true}, "buffers", map));
  const double period = period_in_wkt(map.crs_wkt);
  if (period == 0) return set;
  std::vector<Region> regions = set.regions();
  for (Region& region : regions) {
    const Disc disc = region.disc.value();
    const auto [x, y] = transformed(map.transform, disc.centre.x, disc.centre.y);
    region.disc = Disc{.centre = disc.box.rows == 0 ? Vertex{NAN, NAN} : Vertex{x, y},
                       .radius_m = disc.radius_m,
                       .turn = period};
  }
  TRY_ASSIGN(RegionSet again, RegionSet::place(std::move(regions), map, window));
  again.set_skipped(set.skipped());
  return again;
}

// Polygons are seldom spread evenly, so every lead may attach as much as one task can carry.
size_t attachment_budget(const RegionSet& set, const std::vector<Part>& parts) {
  const uint64_t cells = cells_within_bounds(set, parts);
  const double share = static_cast<double>(cells) / static_cast<double>(set.bounds().cell_count());
  return std::max(max_attached_bytes, static_cast<size_t>(share * bytes_per_level));
}

Result<std::vector<std::string>> attach_regions(const RegionSet& set, const Frame& frame,
                                                const std::vector<Part>& parts, size_t budget_bytes,
                                                Store& store, const std::string& folder) {
  std::mutex mutex;
  const auto fits_budget = [&](size_t bytes) {
    const std::lock_guard lock(mutex);
    if (bytes > budget_bytes) return false;
    budget_bytes -= bytes;
    return true;
  };
  const auto attach = [&](const Branch& branch) -> Result<std::string> {
    const std::string subset = subset_for(branch, set, frame);
    const size_t most_bytes = branch.is_leaf() ? max_attached_bytes : max_bytes_for_a_lead;
    if (subset.size() <= most_bytes && fits_budget(subset.size())) return is_inline + subset;
    return store_subset(subset, store, folder);
  };

  std::vector<std::string> attachments(parts.size());
  FirstError error;
  in_parallel(threads_for(set, parts), parts.size(), [&](const auto& next) {
    for (auto i = next(); i && !error.failed(); i = next()) {
      auto attachment = attach(parts[*i].branch);
      if (error.note(attachment)) attachments[*i] = std::move(*attachment);
    }
  });
  TRY(error.result());
  return attachments;
}

std::vector<std::string> attach_regions(const RegionSet& set, const Frame& frame,
                                        const std::vector<Part>& parts) {
  std::vector<std::string> attachments;
  attachments.reserve(parts.size());
  for (const Part& part : parts)
    attachments.push_back(is_inline + subset_for(part.branch, set, frame));
  return attachments;
}

std::string attach_whole_set(const RegionSet& set) {
  return is_whole_set + encode(set);
}

Result<RegionSet> attached_regions(std::string_view attachment, const Rect& window, Store& store,
                                   const std::string& folder) {
  Reader in(attachment);
  const auto form = in.fixed<char>();
  if (form == is_stored) {
    return fetch(store, region_set_key(folder, in.fixed<uint64_t>()),
                 [&](std::string_view sealed) -> Result<RegionSet> {
                   TRY_ASSIGN(const std::string_view subset, unseal(subset_tag, sealed));
                   return decode_subset(subset, window);
                 });
  }
  auto set = form == is_whole_set ? decode_region_set(in.rest(), window)
                                  : decode_subset(in.rest(), window);
  if (set) return set;
  return fail(Problem::failed, "A task's polygons cannot be read; please report this as a bug.");
}

}  // namespace patchcensus
