#include "edits/corrected_map.h"

#include "grid/class_names.h"
#include "grid/free_byte.h"
#include "grid/known_legends.h"
#include "grid/paste.h"
#include "grid/unrecorded.h"
#include "packed/revision.h"

namespace patchcensus {
namespace {

class Corrections final : public CellSource {
 public:
  Corrections(MapInfo map, std::set<Code> classes, std::vector<CorrectedTile> tiles)
      : info_(std::move(map)),
        classes_(std::move(classes)),
        tiles_(std::move(tiles)),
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
    Paste paste(rect, cells);
    Cells piece;
    piece.reset(rect);
    piece.palette.fill(unchanged_code);
    TRY(paste.add(piece));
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
      TRY(paste.add(piece));
    }
    return {};
  }

 private:
  // An import's fill, legend and groups are applied once, and a tile may still have the old codes.
  [[nodiscard]] Result<> check_class(Code code, const std::set<Code>& confirmed,
                                     const std::map<Code, std::string>& conflicts,
                                     int& new_classes) const {
    if (code == unchanged_code) return corrections_hold_unchanged_code();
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
  Reclass recoding_;
};

class CorrectedMap final : public Revision {
 public:
  CorrectedMap(std::shared_ptr<const CellSource> old_map,
               std::shared_ptr<const CellSource> corrections)
      : old_(std::move(old_map)), corrections_(std::move(corrections)) {}

  [[nodiscard]] const PackedMap* earlier() const override {
    return dynamic_cast<const PackedMap*>(old_.get());
  }
  [[nodiscard]] bool is_unchanged(const Rect& rect) const override {
    return corrections_->uniform_code(rect) == unchanged_code;
  }
  [[nodiscard]] const MapInfo& info() const override { return old_->info(); }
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
    return code == unchanged_code ? old_->uniform_code(rect) : code;
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY(old_->read(rect, cells));
    if (is_unchanged(rect)) return {};
    Cells changes;
    TRY(corrections_->read(rect, changes));
    const auto in_use = bytes_in_use(changes, rect);
    for (size_t from = 0; from < in_use.size(); ++from) {
      if (!in_use[from] || changes.palette[from] == unchanged_code) continue;
      TRY_ASSIGN(const uint8_t to, claim_byte(changes.palette[from], cells, {}));
      std::transform(cells.data(), cells.data() + rect.cell_count(), changes.data(), cells.data(),
                     [=](uint8_t own, uint8_t change) { return change == from ? to : own; });
    }
    return {};
  }

 private:
  std::shared_ptr<const CellSource> old_;
  std::shared_ptr<const CellSource> corrections_;
};

}  // namespace

std::shared_ptr<const CellSource> corrected(std::shared_ptr<const CellSource> old_map,
                                            std::shared_ptr<const CellSource> corrections) {
  return std::make_shared<CorrectedMap>(std::move(old_map), std::move(corrections));
}

std::shared_ptr<const CellSource> corrections_from(MapInfo map, std::set<Code> classes,
                                                   std::vector<CorrectedTile> tiles) {
  return std::make_shared<Corrections>(std::move(map), std::move(classes), std::move(tiles));
}

tl::unexpected<Error> corrections_hold_unchanged_code() {
  return fail(Problem::bad_input,
              "A correction cannot have the class {}; choose another, or name it with --nodata.",
              unchanged_code);
}

}  // namespace patchcensus
