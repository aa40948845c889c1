#include "census/absent_classes.h"

#include <cstring>

#include "base/some_of.h"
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

}  // namespace

std::set<Code> absent_from_map(const Job& job, const MapInfo& map, std::span<const Code> classes) {
  if (is_large(map) && !reads_whole_map(job, map) && !job.has_regions()) return {};
  std::set<Code> absent = classes_in_contrast(job);
  for (const auto& [from, to] : job.reclass) absent.insert(from);
  for (const Code code : classes) absent.erase(code);
  return absent;
}

std::vector<std::string> warnings_about_classes(const Job& job, const MapInfo& map,
                                                const std::set<Code>& absent,
                                                const Totals* totals) {
  const auto is_not_in_result = [&](Code code) {
    return totals != nullptr && code != no_data && !totals->classes.contains(code);
  };
  std::vector<Code> of_reclass;
  std::set<Code> made_by_reclass;
  for (const auto& [from, to] : job.reclass) {
    if (absent.contains(from) || is_not_in_result(to)) {
      of_reclass.push_back(from);
    } else {
      made_by_reclass.insert(to);
    }
  }
  std::vector<Code> of_contrast;
  for (const Code code : classes_in_contrast(job)) {
    const bool is_gone = absent.contains(code) || job.reclass.contains(code);
    if (is_not_in_result(code) || (is_gone && !made_by_reclass.contains(code))) {
      of_contrast.push_back(code);
    }
  }
  std::vector<std::string> warnings;
  const char* const place = job.has_regions() && is_large(map) ? "regions"
                            : job.window                       ? "window"
                                                               : "map";
  if (!of_reclass.empty()) {
    warnings.push_back(
        fmt::format("The reclass names classes that are absent from the {}: {}; check their codes.",
                    place, some_of(of_reclass)));
  }
  if (!of_contrast.empty()) {
    warnings.push_back(fmt::format(
        "The contrast names classes that are absent from the {}{}: {}; check their codes.", place,
        job.reclass.empty() ? "" : " after the reclass", some_of(of_contrast)));
  }
  return warnings;
}

ClassWatcher::ClassWatcher(const CellSource& source, const Job& job) : source_(source), job_(job) {
  const auto* const packed = dynamic_cast<const PackedMap*>(&source);
  std::span<const Code> known;
  if (packed != nullptr) known = packed->manifest().classes;
  unseen_ = absent_from_map(job, source.info(), known);
  is_watching_ = packed == nullptr && !unseen_.empty();
}

const CellSource& ClassWatcher::source() const {
  return is_watching_ ? *this : source_;
}

Result<std::set<Code>> ClassWatcher::absent() const {
  if (!is_watching_ || reads_whole_map(job_, info())) return unseen();
  Cells cells;
  // Of a large map, chunks are taken at even intervals until they add up to a small one.
  const uint64_t interval = (info().rect().cell_count() - 1) / small_map_cells + 1;
  uint64_t count = 0;
  for (const Rect& chunk : tiles_of(info().rect(), chunk_shape())) {
    if (count++ % interval == 0 && !unseen().empty() && !uniform_code(chunk))
      TRY(read(chunk, cells));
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
