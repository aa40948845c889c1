#include "analyses/regions/region_attachments.h"

#include "base/bytes.h"
#include "base/first_error.h"
#include "base/in_parallel.h"
#include "regions/region_subset.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag subset_tag = "PCsub001";

// For one task, and for all the tasks on one level of a job's tree.
constexpr size_t max_attached_bytes = 4 << 20;
constexpr double bytes_per_level = 64 << 20;

// A lead sends its polygons on to its own parts, so they would pass through the lane twice. Only a
// few are quicker that way than a write and a read.
constexpr size_t max_bytes_for_a_lead = 64 << 10;

constexpr size_t writes_at_once = 16;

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

// Replaces each of those subsets with the attachment that names it.
Result<> store_subsets(const std::vector<size_t>& which, std::vector<std::string>& subsets,
                       Store& store, const std::string& folder) {
  std::vector<Result<std::string>> names(which.size());
  FirstError error;
  in_parallel(writes_at_once, which.size(), [&](const auto& next) {
    for (auto i = next(); i && !error.failed(); i = next()) {
      error.note(names[*i] = store_subset(subsets[which[*i]], store, folder));
    }
  });
  TRY(error.result());
  for (size_t i = 0; i < which.size(); ++i) names[i].value().swap(subsets[which[i]]);
  return {};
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
  std::vector<size_t> to_store;
  for (const Part& part : parts) {
    const Rect rect = intersect(part.branch.rect, set.bounds());
    const Rect near = frame.neighbourhood_of(rect);
    std::string& subset = attachments.emplace_back(
        encode_subset(set, set.placed_polygons_for(rect, near, set.placed_polygons()), near));
    const size_t most_bytes = part.branch.is_leaf() ? max_attached_bytes : max_bytes_for_a_lead;
    if (subset.size() <= std::min(budget_bytes, most_bytes)) {
      budget_bytes -= subset.size();
      subset.insert(0, 1, is_inline);
    } else {
      to_store.push_back(attachments.size() - 1);
    }
  }
  TRY(store_subsets(to_store, attachments, store, folder));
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
