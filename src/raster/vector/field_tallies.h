// A sum for each field of a layer, which shows whether its format has changed a value.
//
// Drivers drop quotes, replace letters, clamp numbers and cut texts short, without an error. The
// order of the rows does not matter, since some formats sort them.
#pragma once

#include <ogr_api.h>
#include <optional>
#include <string>
#include <vector>

#include "table/schema.h"

namespace patchcensus {

class FieldTallies {
 public:
  // Requires: the last fields of `layer` are those of the schema's columns.
  FieldTallies(OGRLayerH layer, const TableSchema& schema);

  // Call it for each feature, before the driver has it.
  void add(OGRFeatureH feature);

  // Reads all of a finished layer, and names a column that differs from what was added.
  [[nodiscard]] std::optional<std::string> first_changed_in(OGRLayerH layer) const;

 private:
  struct Tally {
    std::string column;
    ColumnType type;
    std::string field_name;  // The format may have shortened the column's.
    int field = 0;
    uint64_t hashes = 0;  // Of texts and whole numbers, which must come back exactly.
    double sizes = 0;     // Of other numbers, which a format may round.
    int64_t blanks = 0;   // Undefined numbers, for which a format without nulls has 0.

    void add(OGRFeatureH feature);
  };

  std::vector<Tally> tallies_;
};

}  // namespace patchcensus
