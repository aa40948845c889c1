// Where cells come from: a raster file, an imported map, or the synthesizer.
#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "grid/cells.h"
#include "grid/map_info.h"

namespace patchcensus {

class MapIndex;
class PackedMap;

// Every method may be called from many threads at once.
class CellSource {
 public:
  virtual ~CellSource() = default;

  [[nodiscard]] virtual const MapInfo& info() const = 0;

  // The grid, anchored at cell 0,0, on which reading is cheapest: reading each of its chunks once
  // decodes nothing twice. A chunk is about a million cells, or a band for a file in strips.
  [[nodiscard]] virtual Shape chunk_shape() const = 0;

  // Sets the rectangle, the bytes and the palette of `cells`. `rect` is any part of the map.
  [[nodiscard]] virtual Result<> read(const Rect& rect, Cells& cells) const = 0;

  // Whether `rect` is known to be all no-data. It must answer at once, as plans ask it very often.
  [[nodiscard]] virtual bool is_gap(const Rect& /*rect*/) const { return false; }

  // To be asked after the last read. Fails if the cells may have changed since this was opened.
  [[nodiscard]] virtual Result<> check_unchanged() const { return {}; }

  // Likewise. Those beyond info()'s, about files that were opened only when their cells were
  // needed.
  [[nodiscard]] virtual std::vector<std::string> late_warnings() const { return {}; }

  // Likewise. A file's classes before any reclass: those of its sample, and of all cells read
  // since.
  [[nodiscard]] virtual std::vector<Code> classes_met() const { return info().sampled_classes; }

  // Likewise. What an import of it records, once every cell has been read. Empty if not known.
  [[nodiscard]] virtual SourceValues values_met() const { return {}; }

  // The one code (or no_data) that fills `rect`, if that is known without reading it.
  [[nodiscard]] virtual std::optional<Code> uniform_code(const Rect& /*rect*/) const {
    return std::nullopt;
  }

  // Only an imported map has one. Such a source also reads any small rectangle cheaply.
  [[nodiscard]] virtual const MapIndex* index() const { return nullptr; }

  // The imported map that this is or wraps, if any. It knows its classes, and what its packs cost.
  [[nodiscard]] virtual const PackedMap* imported() const { return nullptr; }
};

// All that there are so far.
[[nodiscard]] inline std::vector<std::string> all_warnings_of(const CellSource& source) {
  std::vector<std::string> warnings = source.info().warnings;
  for (std::string& each : source.late_warnings()) warnings.push_back(std::move(each));
  return warnings;
}

// Told, from any thread, of each further number of cells done.
using ProgressSink = std::function<void(uint64_t cells)>;

}  // namespace patchcensus
