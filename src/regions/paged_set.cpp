#include "regions/paged_set.h"

#include <utility>

#include "base/bytes.h"
#include "base/first_error.h"
#include "base/in_parallel.h"
#include "base/valid_text.h"
#include "regions/box.h"
#include "regions/wkb.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag directory_tag = "PCset002";
constexpr FormatTag page_tag = "PCpag002";
constexpr std::string_view page_ending = ".page";
constexpr std::string_view upload_again = "upload the regions again";

// A cloud's bucket sends this much in a fraction of the time that it takes to begin.
constexpr uint64_t usual_page_bytes = 256 << 10;
constexpr uint64_t max_page_bytes = 64 << 20;
constexpr size_t max_pages = 200'000;

// A page is the least that a thread counts, so even a small set is cut into so many.
constexpr size_t least_pages = 64;

enum class Form : uint8_t { plain, merged, flawed };

struct Spot {
  Vertex place;
  uint32_t region = 0;
  uint32_t offset = 0;      // In its page's body, once that is written.
  uint64_t size_bytes = 0;  // Until then, of its vertices alone.
};

// Halves them across their longer side until each part makes a page.
void cut_into_pages(std::span<Spot> spots, size_t most, std::vector<std::span<Spot>>& pages) {
  Box box;
  uint64_t bytes = 0;
  for (const Spot& spot : spots) {
    box.add({spot.place, spot.place});
    bytes += spot.size_bytes;
  }
  const size_t half = spots.size() / 2;
  std::ranges::nth_element(spots, spots.begin() + static_cast<ptrdiff_t>(half), {},
                           [is_wide = box.width() > box.height()](const Spot& spot) {
                             return std::pair(is_wide ? spot.place.x : spot.place.y, spot.region);
                           });
  if (half == 0 || (spots.size() <= most && bytes <= usual_page_bytes))
    return pages.push_back(spots);
  cut_into_pages(spots.first(half), most, pages);
  cut_into_pages(spots.subspan(half), most, pages);
}

std::vector<Spot> spots_of(const std::vector<Region>& regions) {
  std::vector<Spot> spots(regions.size());
  for (uint32_t i = 0; i < regions.size(); ++i) {
    const Region& region = regions[i];
    spots[i].region = i;
    if (region.disc) spots[i].place = region.disc->centre;
    for (const Polygon& polygon : region.polygons) {
      spots[i].place = polygon.front().front();
      spots[i].size_bytes += count_vertices(polygon) * sizeof(Vertex);
    }
  }
  return spots;
}

std::string shape_of(const Region& region) {
  Writer out;
  out.fixed(!region.flaw.empty() ? Form::flawed : region.is_merged ? Form::merged : Form::plain);
  if (region.disc) {
    out.fixed(region.disc->centre);
  } else {
    out.raw(region.flaw.empty() ? to_wkb(region.polygons) : region.flaw);
  }
  return out.take();
}

std::string record_of(uint64_t number, const Region& region) {
  Writer out;
  out.number(number);
  out.text(region.name);
  out.text(shape_of(region));
  return out.take();
}

// One region of a page.
template <class Text>
struct Record {
  uint64_t number = 0;
  Text name;
  Text shape;
};
using Records = std::vector<Record<std::string>>;

tl::unexpected<Error> malformed_page() {
  return fail(Problem::bad_input, "The set of regions has a malformed page; {}.", upload_again);
}

// Only those of that name, if there is one.
Result<> add_records(std::string_view body, const SetPage& page, const std::string* wanted,
                     Records& records) {
  Reader in(body);
  for (size_t left = page.regions; left > 0; --left) {
    const auto [number, name, shape] = Record<std::string_view>{in.number(), in.text(), in.text()};
    std::ignore = in.fixed<uint64_t>();  // Its own checksum, for those who read it alone.
    if (wanted == nullptr || name == *wanted)
      records.push_back({number, std::string(name), std::string(shape)});
  }
  return in.finished() ? Result<>() : malformed_page();
}

Result<> gather(const std::string& name, Reader in, Features kind, RegionGatherer& gatherer) {
  const auto form = in.fixed<Form>();
  if (form == Form::flawed && !in.at_end()) {
    const std::string flaw(in.rest().substr(0, max_flaw_bytes));
    return gatherer.add_flawed(name, {Problem::bad_input, valid_text(flaw)});
  }
  if (kind == Features::points) return gatherer.add(name, in.fixed<Vertex>());
  std::vector<Polygon> polygons;
  TRY(add_wkb(in.rest(), name, polygons));
  TRY(gatherer.add(name, std::move(polygons)));
  return form == Form::merged ? gatherer.add(name, std::vector<Polygon>()) : Result<>();
}

Result<> for_each_object(size_t threads, size_t count,
                         const std::function<Result<>(size_t)>& step) {
  FirstError error;
  in_parallel(threads, count, [&](const auto& next) {
    for (auto i = next(); i && !error.failed(); i = next()) error.note(step(*i));
  });
  return error.result();
}

// Of all that `count` calls of `find` add.
Result<RegionLayer> layer_of(const PagedSet& set, size_t count,
                             const std::function<Result<>(size_t, Records&)>& find) {
  std::vector<Records> found(count);
  TRY(for_each_object(pages_at_once, count, [&](size_t i) { return find(i, found[i]); }));
  Records all;
  for (Records& some : found) std::ranges::move(some, std::back_inserter(all));
  std::ranges::stable_sort(all, {}, &Record<std::string>::number);
  RegionGatherer gatherer(Flawed::kept);
  for (auto& [number, name, shape] : all) {
    TRY(gather(valid_text(name), Reader(std::exchange(shape, {})), set.kind, gatherer));
  }
  return RegionLayer{set.crs, gatherer.finish().value_or(std::vector<Region>())};
}

// The low half of a name's hash chooses its list, which is sorted by the high half.
constexpr uint64_t low_half = UINT32_MAX;

uint32_t high_half(uint64_t hash) {
  return hash >> 32;
}

// An entry of such a list. All lists of 7.5 million names take 90 MB, so a node can keep them.
struct Listed {
  uint32_t hash = 0;
  uint32_t page = 0;
  uint32_t extent = 0;

  [[nodiscard]] uint64_t offset() const { return extent / 32; }
  [[nodiscard]] uint64_t most_bytes() const { return uint64_t{1} << extent % 32; }
};

uint32_t extent_of(const Spot& spot) {
  return spot.offset * 32 + std::bit_width(spot.size_bytes - 1);
}

std::vector<Listed> listed_for(uint64_t hash, std::string_view list) {
  const auto entry = [&](size_t i) {
    return Reader(list.substr(sizeof(Listed) * i)).fixed<Listed>();
  };
  const size_t count = list.size() / sizeof(Listed);
  size_t first = 0;
  for (size_t step = std::bit_floor(count); step > 0; step /= 2) {
    if (first + step <= count && entry(first + step - 1).hash < high_half(hash)) first += step;
  }
  constexpr size_t most = 8;  // By chance, even three are unheard of.
  std::vector<Listed> found;
  for (; first < count && entry(first).hash == high_half(hash) && found.size() < most; ++first) {
    found.push_back(entry(first));
  }
  return found;
}

Result<> put_page(Store& store, const std::string& folder, std::string_view body, SetPage& page) {
  const std::string sealed = seal(page_tag, body);
  if (sealed.size() > max_page_bytes) {
    return fail(Problem::bad_input,
                "A region of a large set or of a table may have {} vertices; simplify the largest.",
                max_page_bytes / sizeof(Vertex));
  }
  page.checksum = seal_of(sealed);
  page.size_bytes = sealed.size();
  return store.put(folder + page.name(), sealed);
}

Result<> write_names(Store& store, const std::vector<Region>& regions,
                     const std::vector<std::span<Spot>>& pages, size_t threads, PagedSet& set) {
  set.names.resize(1 + regions.size() * sizeof(Listed) / usual_page_bytes);
  std::vector<std::vector<Listed>> lists(set.names.size());
  for (uint32_t page = 0; page < pages.size(); ++page) {
    for (const Spot& spot : pages[page]) {
      const uint64_t hash = checksum(regions[spot.region].name);
      lists[(hash & low_half) % lists.size()].push_back({high_half(hash), page, extent_of(spot)});
    }
  }
  return for_each_object(threads, lists.size(), [&](size_t i) {
    std::ranges::stable_sort(lists[i], {}, &Listed::hash);
    Writer out;
    for (const Listed& entry : lists[i]) out.fixed(entry);
    return put_page(store, set.folder, out.take(), set.names[i]);
  });
}

// Finds the records of one name after another, for many threads at once.
struct Picker {
  Store& store;
  PageCache& cache;
  const PagedSet& set;
  const Reserve& reserve;
  const std::function<void()>& before_reading;
  size_t picked_together;
  std::atomic<uint64_t> held_bytes = 0;

  Result<> hold(uint64_t bytes) {
    constexpr uint64_t copies = 3;  // Of a page as it is read, and of a shape as it is decoded.
    return reserve(held_bytes += copies * bytes);
  }

  Result<> prepare_to_read(uint64_t bytes) {
    if (before_reading) before_reading();
    return bytes > 2 * usual_page_bytes ? hold(bytes) : Result<>();
  }

  Result<Memo::Shared<std::string>> body_of(const SetPage& page) {
    const std::string key = set.folder + page.name();
    if (auto known = cache.pages.find<std::string>(key)) return known;
    TRY(prepare_to_read(page.size_bytes));
    return cache.pages.get<std::string>(key, [&] { return read_page(store, set.folder, page); });
  }

  // None if it is not there, intact. The whole page then tells what is wrong, or has a spare.
  Result<Records> read_alone(const Listed& listed, const std::string& name) {
    const SetPage& page = set.pages[listed.page];
    const uint64_t begin = page_tag.size() + listed.offset();
    if (begin >= page.size_bytes) return {};
    const uint64_t size_bytes = std::min(listed.most_bytes(), page.size_bytes - begin);
    TRY(prepare_to_read(size_bytes));
    const auto range = store.get_range(set.folder + page.name(), begin, size_bytes);
    if (!range && range.error().problem == Problem::unavailable) return fail(range.error());
    if (!range) return {};
    Reader in(*range);
    const Record<std::string_view> found{in.number(), in.text(), in.text()};
    const auto bytes = std::string_view(*range).substr(0, range->size() - in.rest().size());
    const bool is_intact = in.fixed<uint64_t>() == checksum(bytes) && in.ok();
    if (!is_intact || found.name != name) return {};
    Records records{{found.number, name, std::string(found.shape)}};
    cache.regions.put(set.folder + name, records, /*took=*/std::chrono::milliseconds(1));
    return records;
  }

  // A whole page brings a region's neighbours too. That pays while there is room to spare, or if
  // so many regions are picked together that they may well be neighbours.
  [[nodiscard]] bool is_worth_whole(const SetPage& page) const {
    return picked_together > 4 * pages_at_once ||
           cache.pages.held_bytes() < cache.pages.budget_bytes() / 4 ||
           cache.pages.find<std::string>(set.folder + page.name());
  }

  Result<Records> records_of(const std::string& name) {
    if (const auto known = cache.regions.find<Records>(set.folder + name)) return *known;
    const uint64_t hash = checksum(name);
    TRY_ASSIGN(const auto list, body_of(set.names[(hash & low_half) % set.names.size()]));
    for (const Listed& listed : listed_for(hash, *list)) {
      if (listed.page >= set.pages.size()) return malformed_page();
      const SetPage& page = set.pages[listed.page];
      TRY_ASSIGN(Records records, is_worth_whole(page) ? Records() : read_alone(listed, name));
      if (records.empty()) {
        TRY_ASSIGN(const auto body, body_of(page));
        TRY(add_records(*body, page, &name, records));
      }
      if (!records.empty()) return records;
    }
    return {};
  }
};

}  // namespace

std::string SetPage::name() const {
  return fmt::format("{:016x}{}", checksum, page_ending);
}

size_t PagedSet::region_count() const {
  size_t count = 0;
  for (const SetPage& page : pages) count += page.regions;
  return count;
}

std::vector<SetPage> PagedSet::objects() const {
  std::vector<SetPage> all = pages;
  all.insert(all.end(), names.begin(), names.end());
  return all;
}

std::string encode(const PagedSet& set) {
  Writer out;
  for (const std::string& text : {set.folder, set.crs, set.field, set.refusal}) out.text(text);
  out.number(set.kind == Features::points ? 1 : 0);
  for (const auto* list : {&set.pages, &set.names}) {
    out.number(list->size());
    for (const SetPage& page : *list) {
      out.fixed(page.checksum);
      out.number(page.size_bytes);
      out.number(page.regions);
      out.fixed(page.middle);
    }
  }
  return seal(directory_tag, out.take());
}

Result<PagedSet> decode_paged_set(std::string_view sealed) {
  constexpr size_t most_text_bytes = 1 << 16;
  TRY_ASSIGN(const std::string_view body, unseal(directory_tag, sealed));
  Reader in(body);
  PagedSet set;
  for (std::string* text : {&set.folder, &set.crs, &set.field, &set.refusal}) {
    *text = valid_text(std::string(in.raw(in.number_up_to(most_text_bytes))));
  }
  set.kind = in.number_up_to(1) == 1 ? Features::points : Features::polygons;
  for (auto* list : {&set.pages, &set.names}) {
    for (size_t left = in.number_up_to(max_pages); left > 0 && in.ok(); --left) {
      list->push_back({in.fixed<uint64_t>(), in.number_up_to(max_page_bytes),
                       in.number_up_to(max_regions_on_a_page), in.fixed<Vertex>()});
    }
  }
  if (in.finished() && set.region_count() <= max_regions_in_a_set) return set;
  return fail(Problem::damaged, "is not a well-formed directory of regions");
}

Result<PagedSet> write_pages(Store& store, const std::string& folder, const RegionLayer& layer,
                             const std::string& field, Features kind, size_t threads) {
  PagedSet set{folder, layer.crs, field, kind};
  std::vector<SkippedRegion> flawed;
  for (const Region& region : layer.regions) {
    if (!region.flaw.empty()) flawed.push_back({region.name, region.flaw});
  }
  if (!flawed.empty()) {
    set.refusal = refusal_of(flawed).value().message;
  }
  std::vector<Spot> spots = spots_of(layer.regions);
  std::vector<std::span<Spot>> pages;
  cut_into_pages(spots, std::min(spots.size() / least_pages + 1, max_regions_on_a_page), pages);
  set.pages.resize(pages.size());
  TRY(for_each_object(threads, pages.size(), [&](size_t i) {
    Writer out;
    for (Spot& spot : pages[i]) {
      const std::string record = record_of(spot.region, layer.regions[spot.region]);
      spot.offset = out.size();
      out.raw(record);
      out.fixed(checksum(record));
      spot.size_bytes = out.size() - spot.offset;
    }
    set.pages[i] = {.regions = pages[i].size(), .middle = pages[i][pages[i].size() / 2].place};
    return put_page(store, folder, out.take(), set.pages[i]);
  }));
  if (!field.empty()) TRY(write_names(store, layer.regions, pages, threads, set));
  return set;
}

Result<> check_if_a_page(std::string_view name, std::string_view bytes) {
  if (!name.ends_with(page_ending)) return {};
  if (unseal(page_tag, bytes) && name == SetPage{seal_of(bytes)}.name()) return {};
  return fail(Problem::bad_input, "The page {} does not match its checksum; send it again.", name);
}

Result<> check_pages_are_present(Store& store, const PagedSet& set) {
  TRY_ASSIGN(const auto listed, store.list(set.folder));
  for (const SetPage& page : set.objects()) {
    const std::string key = set.folder + page.name();
    const ObjectInfo* found = find_promised(listed, key);
    if (found != nullptr && found->size_bytes == page.size_bytes) continue;
    return damaged_object(key, found ? "has the wrong length" : "is missing", upload_again);
  }
  return {};
}

Result<std::string> read_page(Store& store, const std::string& folder, const SetPage& page) {
  const auto decode = [&](std::string_view sealed) -> Result<std::string> {
    TRY_ASSIGN(const std::string_view body, unseal(page_tag, sealed));
    if (seal_of(sealed) == page.checksum) return std::string(body);
    return fail(Problem::damaged, "holds other regions");
  };
  return read_promised(store, folder + page.name(), upload_again, decode);
}

Result<RegionLayer> read_pages(Store& store, const PagedSet& set, std::span<const SetPage> pages) {
  return layer_of(set, pages.size(), [&](size_t i, Records& records) -> Result<> {
    TRY_ASSIGN(const std::string body, read_page(store, set.folder, pages[i]));
    return add_records(body, pages[i], nullptr, records);
  });
}

Result<RegionLayer> pick_from_pages(Store& store, PageCache& cache, const PagedSet& set,
                                    std::span<const std::string> names, const Reserve& reserve,
                                    const std::function<void()>& before_reading) {
  Picker picker{store, cache, set, reserve, before_reading, names.size()};
  return layer_of(set, names.size(), [&](size_t i, Records& records) -> Result<> {
    TRY_ASSIGN(records, picker.records_of(names[i]));
    for (const auto& record : records) TRY(picker.hold(record.shape.size()));
    return {};
  });
}

}  // namespace patchcensus
