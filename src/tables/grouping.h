// Stored tables answer a census without reading any cells.
//
// The patches of a class depend only on the *set* of the map's classes that the reclass puts into
// it, and on the connectivity. So a table has an *entry* for each set, with the totals of its
// patches, and a census reads one entry for each of its classes.
//
//     grouping.h    Which sets a table has.
//     network.h     What stays open on a rectangle's rim, for all sets at once.
//     folder.h      From cells to a table.
//     format.h      The stored objects.
//     reader.h      From those to a census's totals.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "grid/patch.h"
#include "grid/reclass.h"

namespace patchcensus::tables {

// A table of all sets has 2^12 entries of about 1.3 kB. With more groups, the folds of a city also
// stop shrinking (journal/stored-tables.md).
inline constexpr size_t most_groups_merged = 11;

// A bit for each group, and one that stands for "corners join".
using Mask = uint16_t;
inline constexpr Mask corners = 1 << most_groups_merged;
inline constexpr size_t mask_count = size_t{2} * corners;

[[nodiscard]] constexpr Mask bit_of(Code group) {
  return static_cast<Mask>(1 << group);
}
[[nodiscard]] constexpr bool is_within(Mask some, Mask all) {
  return (some & ~all) == 0;
}

// Names an entry. Where groups merge it is a Mask, and otherwise the number of one group.
using SetId = uint16_t;

// The digest is not linear in a patch's code, so an entry keeps it for so many codes.
inline constexpr size_t digests_kept = 32;
using DigestCodes = std::array<Code, digests_kept>;

// Where one of a job's classes is found.
struct Choice {
  Code code = 0;
  SetId set = 0;
  size_t digest = 0;  // The code's place among the entry's digests.
  size_t grouping = 0;
};

// The map's classes in groups, which are numbered from zero. Within a table, those numbers stand
// where a census has codes.
struct Grouping {
  std::vector<Code> group_of_class;  // In the order of the manifest's classes.
  std::vector<Code> code_of_group;   // In the legend that it was made for.

  // If set, the table has each group alone, under this rule. Otherwise it has every set of groups,
  // under both rules.
  std::optional<Connectivity> only_rule;

  DigestCodes usual_codes{};

  [[nodiscard]] bool merges() const { return !only_rule; }
  [[nodiscard]] size_t size() const { return code_of_group.size(); }
  [[nodiscard]] DigestCodes digest_codes_of(SetId set) const;

  // The set that holds just the classes to which a job gives `code`. Nothing if the table has none.
  [[nodiscard]] std::optional<SetId> set_of(Code code, std::span<const Code> code_of_class,
                                            Connectivity rule) const;

  bool operator==(const Grouping&) const = default;
};

// The code that a job gives to each of these classes.
[[nodiscard]] std::vector<Code> codes_of(const Reclass& reclass, std::span<const Code> classes);

// One for each of a job's classes, from any of the groupings, or from those that are `usable` if
// that is set. Nothing if a set is lacking, or the digest for its code.
[[nodiscard]] std::optional<std::vector<Choice>> choose_entries(
    std::span<const Grouping> groupings, std::span<const Code> code_of_class, Connectivity rule,
    const std::function<bool(size_t grouping)>& usable, bool needs_digests = true);

// Whether a landscape is large enough for a table of every set, whose bytes are then at most about
// those of its cells.
[[nodiscard]] constexpr bool is_worth_merging(size_t groups, uint64_t cells) {
  return groups <= most_groups_merged && cells >> (groups + 15) > 0;
}

// Labeling a smaller map is quicker than a read from a bucket.
inline constexpr uint64_t least_cells_with_tables = 1 << 20;

// Each of the declared `legends` gives a code for each class. The first grouping has each class by
// itself.
[[nodiscard]] std::vector<Grouping> choose_groupings(std::span<const Code> classes,
                                                     std::span<const std::vector<Code>> legends,
                                                     uint64_t cells);

void write(Writer& out, const Grouping& grouping);
[[nodiscard]] Grouping read_grouping(Reader& in, size_t classes);

}  // namespace patchcensus::tables
