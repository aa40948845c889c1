#include "grid/band_scale.h"

#include "base/text.h"

namespace patchcensus {
namespace {

constexpr std::string_view before_scale = "The band has a scale of ";
constexpr std::string_view before_offset = " and an offset of ";

std::optional<double> number_after(std::string_view words, std::string_view text) {
  const size_t at = text.find(words);
  if (at == std::string_view::npos) return std::nullopt;
  text.remove_prefix(at + words.size());
  return parse_number<double>(text.substr(0, text.find_first_of(" ,")));
}

}  // namespace

std::string warning_about(const BandScale& band) {
  return fmt::format(
      "{}{}{}{}, which are not applied: the classes are the values as they are stored.",
      before_scale, band.scale, before_offset, band.offset);
}

BandScale scale_noted_in(const MapInfo& map, std::span<const Code> classes) {
  // The band's type is not on record. A threshold may lie beyond all values, but hardly this far.
  double reach = UINT8_MAX;
  for (const Code code : classes) reach = std::max(reach, 10.0 * std::abs(code));
  for (const std::string& warning : map.warnings) {
    const auto scale = number_after(before_scale, warning);
    const auto offset = number_after(before_offset, warning);
    if (!scale || !offset) continue;
    // The classes that the import's reclass has made are no longer the band's values.
    const std::set<Code> made = parse_reclass(map.recoding.rules).value_or(Reclass()).merged_into();
    if (std::ranges::all_of(classes, [&](Code code) { return made.contains(code); })) break;
    return {*scale, *offset, -reach, reach};
  }
  return {};
}

std::string doubt_about_unit(std::span<const Reclass::Range> ranges, const BandScale& band) {
  for (const Reclass::Range& range : ranges) {
    for (const double end : {range.low, range.high}) {
      const double stored = (end - band.offset) / band.scale;
      if (std::isinf(end) || stored == end) continue;
      const auto side_of = [&](double value) {
        return value < band.least ? -1 : value > band.greatest ? 1 : 0;
      };
      if (side_of(stored) != 0 && side_of(end) != -side_of(stored) &&
          (!band.has_whole_numbers || end == std::floor(end) || side_of(end) != 0)) {
        continue;
      }
      return fmt::format(
          "has a scale of {} and an offset of {}, so {} in a rule may be a stored value, or a real "
          "one that is stored as {:g}",
          band.scale, band.offset, end, stored);
    }
  }
  return "";
}

Result<> check_unit_is_clear(std::span<const Reclass::Range> ranges, const BandScale& band) {
  const std::string doubt = doubt_about_unit(ranges, band);
  if (doubt.empty()) return {};
  return fail(
      Problem::bad_input,
      "The source of the imported map {}; import a copy of the real values or of the stored ones. "
      "To see the gdal_translate command for each, run this job on the source.",
      doubt);
}

}  // namespace patchcensus
