#include "analyses/tables/build_table.h"

#include "census/halve.h"
#include "census/job.h"
#include "grid/paste.h"
#include "regions/masked_source.h"
#include "tables/folder.h"

namespace patchcensus::tables {
namespace {

class UnitBuilder {
 public:
  UnitBuilder(const IndexInputs& inputs, const TablePlan& plan, const BuildSettings& settings,
              const Unit& unit, const LeafWatch& watch)
      : inputs_(inputs),
        map_(*inputs.maps.front()),
        plan_(plan),
        head_(plan.head),
        tile_side_(settings.tile_side),
        unit_(unit),
        watch_(watch),
        folder_(head_.groupings[unit.grouping], map_.manifest().classes,
                Job().frame(map_.info(), head_.landscapes[unit.landscape].box),
                metrics_of_tables(map_.info()),
                head_.seed_of(unit.landscape, unit.grouping, unit.rect)) {}

  Result<std::string> from_squares(int level) {
    const auto square = [&](const Rect& rect) { return of_square(rect, level); };
    return finish(put_together(unit_.rect, head_.side_of(level), square));
  }

  Result<std::string> from_cells() {
    if (unit_.landscape == 0) {
      Piece piece = of_cells(map_, unit_.rect);
      if (piece) TRY(store_packs());
      return finish(std::move(piece));
    }
    const patchcensus::Mask mask = mask_of(unit_.rect);
    if (unit_.rect == head_.landscapes[unit_.landscape].box) {
      folder_.count_cells_inside(mask.cells_in(unit_.rect));
    } else if (!needs_own_square(mask)) {
      return "";
    }
    const Reclass none;
    return finish(of_cells(MaskedSource(map_, mask, none), unit_.rect));
  }

 private:
  using Piece = Result<Folder::Piece>;

  Result<std::string> finish(Piece piece) {
    if (piece) return folder_.finish(std::move(*piece));
    if (!is_too_tangled(piece.error())) return fail(piece.error());
    return encode_no_table(head_.seed_of(unit_.landscape, unit_.grouping, unit_.rect));
  }

  // Halves `rect` along a grid with that step, unless one code of `source` fills it.
  Piece put_together(const Rect& rect, int64_t step, const std::function<Piece(const Rect&)>& part,
                     const CellSource* source = nullptr) {
    if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
    if (const auto code = source != nullptr ? source->uniform_code(rect) : std::nullopt)
      return folder_.of_uniform(*code, rect);
    const auto halves = halve(rect, {step, step});
    if (!halves) return part(rect);
    TRY_ASSIGN(Folder::Piece first, put_together(halves->first, step, part, source));
    TRY_ASSIGN(Folder::Piece second, put_together(halves->second, step, part, source));
    return folder_.join(std::move(first), std::move(second));
  }

  Piece of_cells(const CellSource& source, const Rect& rect) {
    Cells of_pack;
    Cells of_tile;
    const auto tile = [&](const Rect& part) -> Piece {
      TRY(Paste(part, of_tile).add(of_pack));
      return folder_.of_cells(of_tile);
    };
    const auto pack = [&](const Rect& part) -> Piece {
      TRY(source.read(part, of_pack));
      Piece piece = put_together(part, tile_side_, tile, &source);
      if (piece && unit_.landscape == 0) packs_.push_back(piece->network);
      return piece;
    };
    return put_together(rect, head_.pack_side, pack, &source);
  }

  // For build_sizes.
  Result<> store_packs() {
    const uint64_t seed = head_.seed_of(Networks::of_packs, unit_.grouping, unit_.rect);
    return inputs_.store->put(
        inputs_.folder + Head::name_of(Networks::of_packs, unit_.grouping, unit_.rect),
        encode_networks(std::exchange(packs_, {}), map_.info().rect(), seed));
  }

  [[nodiscard]] patchcensus::Mask mask_of(const Rect& rect) const {
    const auto& [set, polygons] = plan_.regions[unit_.landscape];
    return {*set, set->placed_polygons_for(rect, rect, polygons), rect};
  }

  // Of a square of the lowest level. The region's box may have cut it short.
  [[nodiscard]] bool needs_own_square(const patchcensus::Mask& mask) const {
    const Rect& rect = mask.rect();
    const Coverage coverage = mask.coverage_of(rect);
    const Rect uncut = intersect(
        tile_at(rect.col, rect.row, {head_.square_side, head_.square_side}), map_.info().rect());
    return coverage == Coverage::some || (coverage == Coverage::all && rect != uncut);
  }

  Piece of_square(const Rect& rect, int level) {
    size_t landscape = unit_.landscape;
    if (landscape != 0 && !plan_.has_square(landscape, rect, map_))
      return folder_.of_uniform(no_data, rect);
    if (landscape != 0 && level == 0) {
      const patchcensus::Mask mask = mask_of(rect);
      const uint64_t cells = mask.cells_in(rect);
      folder_.count_cells_inside(cells);
      if (cells == 0) return folder_.of_uniform(no_data, rect);
      if (!needs_own_square(mask)) landscape = 0;
    }
    if (const auto code = landscape == 0 ? map_.uniform_code(rect) : std::nullopt)
      return folder_.of_uniform(*code, rect);
    const std::string key = inputs_.folder + head_.name_of(landscape, unit_.grouping, rect);
    const uint64_t seed = head_.seed_of(landscape, unit_.grouping, rect);
    TRY_ASSIGN(const std::string object, inputs_.store->get(key));
    if (object == encode_no_table(seed)) return too_tangled();
    auto folded = decode_folded(object, rect, head_.groupings[unit_.grouping], seed);
    if (!folded) return fail(Problem::damaged, "The table {} is damaged.", key);
    return folder_.of_folded(std::move(*folded));
  }

  const IndexInputs& inputs_;
  const PackedMap& map_;
  const TablePlan& plan_;
  const Head& head_;
  int64_t tile_side_;
  const Unit& unit_;
  const LeafWatch& watch_;
  Folder folder_;
  std::vector<Network> packs_;
};

}  // namespace

Result<std::string> build_table(const IndexInputs& inputs, const TablePlan& plan,
                                const BuildSettings& settings, const Unit& unit, int levels_below,
                                const LeafWatch& watch) {
  UnitBuilder builder(inputs, plan, settings, unit, watch);
  return levels_below == 0 ? builder.from_cells() : builder.from_squares(levels_below - 1);
}

}  // namespace patchcensus::tables
