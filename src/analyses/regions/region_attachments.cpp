#include "analyses/regions/region_attachments.h"

#include "base/bytes.h"
#include "regions/region_subset.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag subset_tag = "PCsub001";

// For one task, and for all the tasks on one level of a job's tree.
constexpr size_t max_attached_bytes = 4 << 20;
constexpr double bytes_per_level = 64 << 20;

// An attachment's first byte. The subset follows, or else the checksum of the object that holds it.
constexpr char is_inline = 0;
constexpr char is_stored = 1;

template <class Decode>
Result<RegionSet> fetch(Store& store, const std::string& key, Decode decode) {
  return read_promised(store, key, submit_again, [&](std::string_view bytes) -> Result<RegionSet> {
    if (key.ends_with(region_set_key("", seal_of(bytes)))) return decode(bytes);
    return fail(Problem::damaged, "does not match its checksum");
  });
}

Result<std::string> store_subset(std::string_view subset, Store& store, const std::string& folder) {
  const std::string sealed = seal(subset_tag, subset);
  TRY(store.put(region_set_key(folder, seal_of(sealed)), sealed));
  Writer out;
  out.fixed(is_stored);
  out.fixed(seal_of(sealed));
  return out.take();
}

}  // namespace

std::string region_set_key(const std::string& folder, uint64_t checksum) {
  return fmt::format("{}{:016x}.regions", folder, checksum);
}

Result<RegionSet> fetch_region_set(Store& store, const std::string& key, const Rect& window) {
  return fetch(store, key, [&](auto sealed) { return decode_region_set(sealed, window); });
}

// Polygons are seldom spread evenly, so every lead may attach as much as one task can carry.
size_t attachment_budget(const RegionSet& set, const std::vector<Part>& parts) {
  uint64_t cells = 0;
  for (const Part& part : parts) cells += intersect(part.branch.rect, set.bounds()).cell_count();
  const double share = static_cast<double>(cells) / static_cast<double>(set.bounds().cell_count());
  return std::max(max_attached_bytes, static_cast<size_t>(share * bytes_per_level));
}

Result<std::vector<std::string>> attach_regions(const RegionSet& set, const Frame& frame,
                                                const std::vector<Part>& parts, size_t budget_bytes,
                                                Store& store, const std::string& folder) {
  std::vector<std::string> attachments;
  for (const Part& part : parts) {
    const Rect rect = intersect(part.branch.rect, set.bounds());
    const Rect near = frame.neighbourhood_of(rect);
    const std::string subset =
        encode_subset(set, set.placed_polygons_for(rect, near, set.placed_polygons()), near);
    if (subset.size() <= std::min(budget_bytes, max_attached_bytes)) {
      budget_bytes -= subset.size();
      attachments.push_back(is_inline + subset);
    } else {
      TRY_ASSIGN(attachments.emplace_back(), store_subset(subset, store, folder));
    }
  }
  return attachments;
}

Result<RegionSet> attached_regions(std::string_view attachment, const Rect& window, Store& store,
                                   const std::string& folder) {
  Reader in(attachment);
  if (in.fixed<char>() == is_stored) {
    return fetch(store, region_set_key(folder, in.fixed<uint64_t>()),
                 [&](std::string_view sealed) -> Result<RegionSet> {
                   TRY_ASSIGN(const std::string_view subset, unseal(subset_tag, sealed));
                   return decode_subset(subset, window);
                 });
  }
  auto set = decode_subset(in.rest(), window);
  if (set) return set;
  return fail(Problem::failed, "A task's polygons cannot be read; please report this as a bug.");
}

}  // namespace patchcensus
