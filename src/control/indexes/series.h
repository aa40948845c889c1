// Which maps are to have indexes, and which of them share a history.
//
// A *series* is the maps of one owner and grid whose names differ only in their numbers, or which a
// user has named together. A map is to have indexes if a user has asked for that, or if its series
// has ControlSettings::index_min_cells in all. This follows from the live records alone, so an
// import, a restore and an upgrade need do nothing to get their maps indexed.
#pragma once

#include "control/settings.h"
#include "ledger/live_records.h"

namespace patchcensus {

using LiveMap = const Stored<MapRecord>*;

// Those of its maps that are to have indexes, in the order of the numbers in their names. A series
// whose records do not fit one transaction is cut into several.
using Series = std::vector<LiveMap>;

// The name with a # for each number.
[[nodiscard]] std::string without_numbers(std::string_view name);

[[nodiscard]] bool share_owner_and_grid(const MapRecord& one, const MapRecord& other);

[[nodiscard]] std::vector<Series> all_series(const LiveRecords& live,
                                             const ControlSettings& settings);

// Only those that hold one of these maps.
[[nodiscard]] std::vector<Series> series_with(std::span<const LiveMap> maps,
                                              const LiveRecords& live,
                                              const ControlSettings& settings);

// Whether one transaction can rewrite all their records, with any indexes listed.
[[nodiscard]] bool fit_one_transaction(std::span<const Stored<MapRecord>> maps);

}  // namespace patchcensus
