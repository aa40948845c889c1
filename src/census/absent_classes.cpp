#include "census/absent_classes.h"

#include <cstring>

#include "base/some_of.h"
#include "census/legend_rules.h"
#include "packed/packed_map.h"

namespace patchcensus {
namespace {

// One thread reads this many cells of a GeoTIFF in a fraction of a second.
constexpr uint64_t small_map_cells = 1 << 27;

bool reads_whole_map(const Job& job, const MapInfo& map) {
  return !job.has_regions() && job.window.value_or(map.rect()) == map.rect();
}

bool is_large(const MapInfo& map) {
  return map.rect().cell_count() > small_map_cells;
}

std::set<Code> classes_in_contrast(const Job& job) {
  std::set<Code> codes;
  for (const auto& [pair, weight] : job.metric_options.contrast) {
    codes.insert({pair.first, pair.second});
  }
  return codes;
}

// Chunks at even intervals that add up to a small map, and then the others that regions touch.
std::vector<Rect> chunks_to_search(const CellSource& source, const RegionSet* regions) {
  const Rect whole = source.info().rect();
  const Shape shape = source.chunk_shape();
  std::set<std::pair<int64_t, int64_t>> touched;
  for (size_t i = 0; regions != nullptr && i < regions->placed_polygons().size(); ++i) {
    for (const Rect& part : tiles_of(regions->placed_polygons()[i].box, shape)) {
      touched.emplace(part.col / shape.cols, part.row / shape.rows);
    }
  }
  const uint64_t interval = (whole.cell_count() - 1) / small_map_cells + 1;
  std::vector<Rect> sample;
  std::vector<Rect> others;
  uint64_t count = 0;
  for (const Rect& chunk : tiles_of(whole, shape)) {
    if (count++ % interval == 0) {
      sample.push_back(chunk);
    } else if (touched.contains({chunk.col / shape.cols, chunk.row / shape.rows})) {
      others.push_back(chunk);
    }
  }
  sample.insert(sample.end(), others.begin(), others.end());
  return sample;
}

// A table of patches is the usual reason to keep one group alone, and is not changed by that.
bool has_shares_of_a_lone_group(const Job& job) {
  constexpr auto of_the_rest = std::to_array<std::string_view>(
      {"default", "all", "everything", "cores", "pland", "lpi", "pd", "ed", "te", "cwed", "mesh",
       "mesh_cbc", "division", "split", "cpland", "dcad"});
  return job.group_names.size() == 1 && job.reclass.others == no_data && !job.has_tables() &&
         (job.metrics.empty() ||
          std::ranges::find_first_of(job.metrics, of_the_rest) != job.metrics.end());
}

}  // namespace

std::set<Code> absent_from_map(const Job& job, const MapInfo& map, std::span<const Code> classes) {
  if (is_large(map) && !reads_whole_map(job, map) && !job.has_regions()) return {};
  std::set<Code> absent = classes_in_contrast(job);
  for (const auto& [from, to] : job.reclass.singles) absent.insert(from);
  for (const Code code : classes) absent.erase(code);
  return absent;
}

std::vector<std::string> warnings_about_classes(const Job& job, const MapInfo& map,
                                                const std::set<Code>& absent,
                                                const Totals* totals) {
  const auto is_not_in_result = [&](Code code) {
    return totals != nullptr && is_class(code) && !totals->classes.contains(code);
  };
  std::vector<Code> of_reclass;
  std::set<Code> made_by_reclass;
  for (const auto& [from, to] : job.reclass.singles) {
    if (absent.contains(from) || is_not_in_result(to)) {
      of_reclass.push_back(from);
    } else {
      made_by_reclass.insert(to);
    }
  }
  for (const Reclass::Range& range : job.reclass.ranges) made_by_reclass.insert(range.to);
  if (job.reclass.others) made_by_reclass.insert(*job.reclass.others);
  std::vector<Code> of_contrast;
  for (const Code code : classes_in_contrast(job)) {
    const bool is_gone = absent.contains(code) || reclassed(job.reclass, code) != code;
    if (is_not_in_result(code) || (is_gone && !made_by_reclass.contains(code))) {
      of_contrast.push_back(code);
    }
  }
  std::vector<std::string> warnings;
  const char* const place = job.has_regions() && is_large(map) ? "regions"
                            : job.window                       ? "window"
                                                               : "map";
  if (!of_reclass.empty()) {
    warnings.push_back(fmt::format(
        "The {} classes that are absent from the {}: {}; check their codes.",
        job.group_names.empty() ? "reclass names" : "groups name", place, some_of(of_reclass)));
  }
  if (!of_contrast.empty()) {
    warnings.push_back(fmt::format(
        "The contrast names classes that are absent from the {}{}: {}; check their codes.", place,
        job.asked_reclass().empty() ? "" : " after the reclass", some_of(of_contrast)));
  }
  if (has_shares_of_a_lone_group(job)) {
    warnings.push_back(fmt::format(
        "All but the group '{}' is left out as no-data, so it is the whole landscape and has no "
        "edges; for its share of the land, add a group with the classes *.",
        job.group_names.front()));
  }
  if (totals == nullptr || job.legend.empty() || !shows_own_classes(job)) return warnings;
  std::vector<Code> classes;
  for (const auto& [code, of_class] : totals->classes) classes.push_back(code);
  std::ranges::move(warnings_about_legend(job, classes), std::back_inserter(warnings));
  return warnings;
}

ClassWatcher::ClassWatcher(const CellSource& source, const Job& job) : source_(source), job_(job) {
  const PackedMap* const packed = source.imported();
  std::span<const Code> known;
  if (packed != nullptr) known = packed->manifest().classes;
  unseen_ = absent_from_map(job, source.info(), known);
  is_watching_ = packed == nullptr && !unseen_.empty();
}

// A census of regions is not watched. Which cells it reads depends on how it is tiled, and the
// warning must be the same for every tiling.
const CellSource& ClassWatcher::source() const {
  return is_watching_ && !job_.has_regions() ? *this : source_;
}

Result<std::set<Code>> ClassWatcher::absent(const RegionSet* regions) const {
  if (!is_watching_ || reads_whole_map(job_, info())) return unseen();
  Cells cells;
  for (const Rect& chunk : chunks_to_search(*this, regions)) {
    if (!unseen().empty() && !uniform_code(chunk)) TRY(read(chunk, cells));
  }
  return unseen();
}

Result<> ClassWatcher::read(const Rect& rect, Cells& cells) const {
  TRY(source_.read(rect, cells));
  const std::set<Code> wanted = unseen();
  for (int byte = 0; byte <= UINT8_MAX; ++byte) {
    const Code code = cells.palette[byte];
    if (wanted.contains(code) && std::memchr(cells.data(), byte, rect.cell_count())) note(code);
  }
  return {};
}

std::optional<Code> ClassWatcher::uniform_code(const Rect& rect) const {
  const auto code = source_.uniform_code(rect);
  if (code) note(*code);
  return code;
}

std::set<Code> ClassWatcher::unseen() const {
  const std::lock_guard lock(mutex_);
  return unseen_;
}

void ClassWatcher::note(Code code) const {
  const std::lock_guard lock(mutex_);
  unseen_.erase(code);
}

}  // namespace patchcensus
