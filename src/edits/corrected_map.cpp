#include "edits/corrected_map.h"

#include "grid/class_names.h"
#include "grid/free_byte.h"
#include "grid/known_legends.h"
#include "grid/unrecorded.h"
#include "packed/revision.h"

namespace patchcensus {
namespace {

// Gives `cells` the codes of `top`, which lies within them, but for the code `clear`.
Result<> cover(Cells& cells, const Cells& top, Code clear) {
  const Rect& rect = top.rect();
  const auto in_use = bytes_in_use(top, rect);
  for (size_t from = 0; from < in_use.size(); ++from) {
    if (!in_use[from] || top.palette[from] == clear) continue;
    TRY_ASSIGN(const uint8_t to, claim_byte(top.palette[from], cells, {}));
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      uint8_t* const own = cells.at(rect.col, row);
      std::transform(own, own + rect.cols, top.at(rect.col, row), own,
                     [=](uint8_t below, uint8_t above) { return above == from ? to : below; });
    }
  }
  return {};
}

Result<> check_erases_nothing(const Cells& old_cells, const Cells& changes) {
  if (std::ranges::count(changes.palette, unconfirmed_gap_code) == 0) return {};
  const Rect& rect = changes.rect();
  for (uint64_t i = 0; i < rect.cell_count(); ++i) {
    if (changes.palette[changes.data()[i]] != unconfirmed_gap_code ||
        old_cells.palette[old_cells.data()[i]] == no_data) {
      continue;
    }
    return fail(Problem::bad_input,
                "A tile has no-data where the old map has data, as in column {}, row {}; give "
                "--tile-nodata keep to leave such cells as they are, or --tile-nodata erase to "
                "make them no-data.",
                rect.col + i % rect.cols, rect.row + i / rect.cols);
  }
  return {};
}

class Corrections final : public CellSource {
 public:
  Corrections(MapInfo map, std::set<Code> classes, std::vector<CorrectedTile> tiles, Code gap)
      : info_(std::move(map)),
        classes_(std::move(classes)),
        tiles_(std::move(tiles)),
        gap_(gap),
        recoding_(parse_reclass(info_.recoding.rules).value_or(Reclass())) {}

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return {1024, 1024}; }
  [[nodiscard]] Result<> check_unchanged() const override {
    for (const CorrectedTile& tile : tiles_) TRY(tile.cells->check_unchanged());
    return {};
  }
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto misses = [&](const CorrectedTile& tile) {
      return intersect(tile.place, rect).empty();
    };
    return std::ranges::all_of(tiles_, misses) ? std::optional(unchanged_code) : std::nullopt;
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    cells.reset(rect);
    cells.palette.fill(unchanged_code);
    cells.fill(rect, 0);
    Cells piece;
    for (const auto& [tile, place, confirmed] : tiles_) {
      const Rect part = intersect(place, rect);
      if (part.empty()) continue;
      TRY(tile->read({part.col - place.col, part.row - place.row, part.cols, part.rows}, piece));
      piece.move_to(part.col, part.row);
      int new_classes = 0;
      const auto conflicts = conflicts_between(info_.legend, tile->info().legend);
      for (size_t byte = 0; const bool is_used : bytes_in_use(piece, part)) {
        if (const Code code = piece.palette[byte++]; is_used)
          TRY(check_class(code, confirmed, conflicts, new_classes));
      }
      std::ranges::replace(piece.palette, no_data, gap_);
      TRY(cover(cells, piece, unchanged_code));
    }
    return {};
  }

 private:
  // An import's fill, legend and groups are applied once, and a tile may still have the old codes.
  [[nodiscard]] Result<> check_class(Code code, const std::set<Code>& confirmed,
                                     const std::map<Code, std::string>& conflicts,
                                     int& new_classes) const {
    if (code <= unconfirmed_gap_code) return corrections_hold_reserved_code();
    if (!is_class(code) || confirmed.contains(code)) return {};
    if (reclassed(recoding_, code) != code) {
      return fail(Problem::bad_input,
                  "A tile holds {0}, which the old map's import reclassed; if the tile has the "
                  "original codes, give --reclass '{1}', and if it has the new ones, --reclass "
                  "'{2}'.",
                  code, info_.recoding.rules, rules_that_keep(code));
    }
    if (conflicts.contains(code)) {
      return fail(
          Problem::bad_input,
          "The old map and a tile name their classes differently, as {0}; give the --reclass "
          "that leads to the old map's codes, or if {1} is one already, a rule {1}={1} in it.",
          conflicts.at(code), code);
    }
    if (is_unrecorded(info_.recoding) && std::ranges::none_of(confirmed, is_class)) {
      return fail(Problem::bad_input,
                  "The old map does not say whether its import changed any codes; if it did, give "
                  "those rules as --reclass, and if the tiles have the map's present codes, "
                  "--reclass '{}'.",
                  rules_that_keep(code));
    }
    if (classes_.contains(code)) return {};
    const auto is_named = [&](Code each) {
      return info_.legend.contains(each) && !info_.legend.at(each).name.empty();
    };
    if (std::ranges::count(info_.nodata.values, code) > 0 ||
        std::ranges::count(info_.recoding.left_out, code) > 0 ||
        (is_named(code) && names_no_data(info_.legend.at(code).name))) {
      return fail(
          Problem::bad_input,
          "A tile holds {0}, which is no-data in the old map; leave it out with --fill {0}.", code);
    }
    if (code == 0 && !is_named(code) && !classes_.empty()) {
      return fail(Problem::bad_input,
                  "A tile holds 0, which the old map does not have, and which may be fill; make it "
                  "no-data with "
                  "--fill 0, or to add the class, give --reclass 0=0.");
    }
    // A correction may add a class. Several are rather those from before an unrecorded reclass.
    const bool fits_the_names = is_named(code) || !std::ranges::all_of(classes_, is_named);
    if (classes_.empty() || (fits_the_names && ++new_classes == 1)) return {};
    return fail(Problem::bad_input,
                "A tile holds the class {0}, which the old map does not have; give the --reclass "
                "that leads to the old map's codes, or to add the class, a rule {0}={0} in it.",
                code);
  }

  [[nodiscard]] std::string rules_that_keep(Code code) const {
    Reclass rules{{code, code}};
    for (const Code each : classes_) rules.singles[each] = each;
    return to_string(rules);
  }

  MapInfo info_;
  std::set<Code> classes_;
  std::vector<CorrectedTile> tiles_;
  Code gap_;
  Reclass recoding_;
};

class CorrectedMap final : public Revision {
 public:
  CorrectedMap(std::shared_ptr<const CellSource> old_map,
               std::shared_ptr<const CellSource> corrections)
      : old_(std::move(old_map)), corrections_(std::move(corrections)), info_(old_->info()) {
    info_.recoding.source = {};  // The tiles may have held other values.
  }

  [[nodiscard]] const PackedMap* earlier() const override {
    return dynamic_cast<const PackedMap*>(old_.get());
  }
  [[nodiscard]] bool is_unchanged(const Rect& rect) const override {
    return corrections_->uniform_code(rect) == unchanged_code;
  }
  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return old_->chunk_shape(); }
  [[nodiscard]] bool is_gap(const Rect& rect) const override {
    return uniform_code(rect) == no_data;
  }
  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    return old_->late_warnings();
  }
  [[nodiscard]] Result<> check_unchanged() const override {
    return old_->check_unchanged().and_then([&] { return corrections_->check_unchanged(); });
  }
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto code = corrections_->uniform_code(rect);
    if (code != unconfirmed_gap_code)
      return code == unchanged_code ? old_->uniform_code(rect) : code;
    return old_->uniform_code(rect) == no_data ? std::optional(no_data) : std::nullopt;
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY(old_->read(rect, cells));
    if (is_unchanged(rect)) return {};
    Cells changes;
    TRY(corrections_->read(rect, changes));
    TRY(check_erases_nothing(cells, changes));
    std::ranges::replace(changes.palette, unconfirmed_gap_code, no_data);
    return cover(cells, changes, unchanged_code);
  }

 private:
  std::shared_ptr<const CellSource> old_;
  std::shared_ptr<const CellSource> corrections_;
  MapInfo info_;
};

}  // namespace

std::shared_ptr<const CellSource> corrected(std::shared_ptr<const CellSource> old_map,
                                            std::shared_ptr<const CellSource> corrections) {
  return std::make_shared<CorrectedMap>(std::move(old_map), std::move(corrections));
}

std::shared_ptr<const CellSource> corrections_from(MapInfo map, std::set<Code> classes,
                                                   std::vector<CorrectedTile> tiles, Code gap) {
  return std::make_shared<Corrections>(std::move(map), std::move(classes), std::move(tiles), gap);
}

tl::unexpected<Error> corrections_hold_reserved_code() {
  return fail(
      Problem::bad_input,
      "A correction cannot have the class {} or {}; choose another, or name it with --nodata.",
      unchanged_code, unconfirmed_gap_code);
}

}  // namespace patchcensus
