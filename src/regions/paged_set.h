// A set of regions that is too large to read at once, such as a register of ten million farms.
//
//     directory --> names 0, 1, ...   for each name's hash, where in which page that region is
//               \-> pages 0, 1, ...   each with some hundred regions that lie close together
//
// So one region takes two small reads at most, and a worker reads only the pages of its part of the
// map. The polygons stay as they were drawn. A client writes all of it, so it is read as a
// stranger's bytes. docs/internals/formats.md gives the layout.
#pragma once

#include <span>

#include "base/memo.h"
#include "base/reserve.h"
#include "regions/layer.h"
#include "store/store.h"

namespace patchcensus {

// A node reads a set with no more than this whole, within some milliseconds.
inline constexpr size_t most_regions_without_pages = 10'000;

inline constexpr size_t max_regions_on_a_page = 1024;
inline constexpr size_t pages_at_once = 12;  // On their way to or from a store.

// An object of either kind.
struct SetPage {
  uint64_t checksum = 0;
  uint64_t size_bytes = 0;
  size_t regions = 0;
  Vertex middle;  // Where one of its regions lies.

  [[nodiscard]] std::string name() const;
};

// The directory.
struct PagedSet {
  std::string folder;  // Of its pages. A client leaves it empty.
  std::string crs;
  std::string field;
  Features kind = Features::polygons;
  std::string refusal;  // If any of its regions has a flaw, the sentence that names them.
  std::vector<SetPage> pages;
  std::vector<SetPage> names;

  [[nodiscard]] size_t region_count() const;
  [[nodiscard]] std::vector<SetPage> objects() const;
};

[[nodiscard]] std::string encode(const PagedSet& set);

// An error's message is a phrase that can follow the object's name.
[[nodiscard]] Result<PagedSet> decode_paged_set(std::string_view sealed);

// Without a `field`, nothing can be picked from the set.
[[nodiscard]] Result<PagedSet> write_pages(Store& store, const std::string& folder,
                                           const RegionLayer& layer, const std::string& field,
                                           Features kind, size_t threads = pages_at_once);

// Refuses a file of an upload that is named like a page, but is not the page of that name.
[[nodiscard]] Result<> check_if_a_page(std::string_view name, std::string_view bytes);

// Sees by one listing that all are there.
[[nodiscard]] Result<> check_pages_are_present(Store& store, const PagedSet& set);

// Its bytes, whose checksum has been compared.
[[nodiscard]] Result<std::string> read_page(Store& store, const std::string& folder,
                                            const SetPage& page);

// The regions of those pages, in the order of the set's file.
[[nodiscard]] Result<RegionLayer> read_pages(Store& store, const PagedSet& set,
                                             std::span<const SetPage> pages);

// What has been read of any sets.
struct PageCache {
  Memo pages{256 << 20};   // Of both kinds, and directories.
  Memo regions{64 << 20};  // Single ones, once there is no room for more whole pages.
};

// The regions with those names, in the order of the file. Names that the set lacks are passed over.
// `before_reading` is called, on any thread, whenever it is about to wait for the store.
[[nodiscard]] Result<RegionLayer> pick_from_pages(Store& store, PageCache& cache,
                                                  const PagedSet& set,
                                                  std::span<const std::string> names,
                                                  const Reserve& reserve,
                                                  const std::function<void()>& before_reading = {});

}  // namespace patchcensus
