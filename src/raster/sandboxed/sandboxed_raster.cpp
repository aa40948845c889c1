#include "raster/sandboxed/sandboxed_raster.h"

#include "grid/grid_bytes.h"
#include "raster/tiles/tile_grid.h"

namespace patchcensus {
namespace {

// The shape of a transposed raster is that of its cells as they are stored. But the rest of its
// info is that of the upright map, and reads back only with that map's shape.
void turn_if(bool is_transposed, MapInfo& info) {
  if (is_transposed) std::swap(info.shape.cols, info.shape.rows);
}

struct Description {
  MapInfo info;
  Shape chunk;
  bool top_down_only = false;
  bool is_transposed = false;
  std::vector<Rect> tiles;
};

std::string describe(const StoredRaster& raster) {
  Writer out;
  MapInfo info = raster.cells->info();
  turn_if(raster.is_transposed, info);
  write_map_info(out, info);
  const Shape chunk = raster.cells->chunk_shape();
  write(out,
        Rect{0, 0, std::min(chunk.cols, max_side_cells), std::min(chunk.rows, max_side_cells)});
  for (const bool flag :
       {info.wraps, info.has_wide_values, raster.top_down_only, raster.is_transposed}) {
    out.number(flag ? 1 : 0);
  }
  out.number(raster.tiles.size());
  for (const Rect& tile : raster.tiles) write(out, tile);
  return out.take();
}

Description read_description(Reader& in) {
  Description found{read_map_info(in)};
  const Rect chunk = read_rect(in);
  found.chunk = {chunk.cols, chunk.rows};
  for (bool* flag : {&found.info.wraps, &found.info.has_wide_values, &found.top_down_only,
                     &found.is_transposed}) {
    *flag = in.number_up_to(1) == 1;
  }
  turn_if(found.is_transposed, found.info);
  in.require(!chunk.empty() && (!found.top_down_only || chunk.cols == found.info.shape.cols));
  found.tiles.resize(in.number_up_to(max_tiles));
  for (Rect& tile : found.tiles) in.require(!(tile = read_rect(in)).empty());
  return found;
}

std::string request_about(Operation operation, const Rect& rect) {
  Writer out = request_for(operation);
  write(out, rect);
  return out.take();
}

class SandboxedRaster final : public CellSource {
 public:
  SandboxedRaster(SandboxTerms terms, const Description& description)
      : terms_(std::move(terms)),
        info_(description.info),
        chunk_(description.chunk),
        top_down_only_(description.top_down_only) {
    if (!description.tiles.empty()) tiles_.emplace(description.tiles);
  }

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return chunk_; }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY_ASSIGN(const std::string reply,
               call_sandbox(terms_, request_about(Operation::read_cells, rect),
                            rect.cell_count() + sizeof(Palette)));
    Reader in(reply);
    for (Code& code : cells.palette) code = read_code(in);
    const std::string_view bytes = in.raw(rect.cell_count());
    if (!in.finished()) return malformed_reply(terms_);
    cells.reset(rect);
    std::ranges::copy(bytes, reinterpret_cast<char*>(cells.data()));
    return {};
  }

  [[nodiscard]] bool is_gap(const Rect& rect) const override {
    return tiles_ && tiles_->touching(rect).empty();
  }

  // After any trouble the cells are read, and that reports it.
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    if (is_gap(rect)) return no_data;
    if (tiles_ || top_down_only_) return std::nullopt;
    const std::string reply =
        call_sandbox(terms_, request_about(Operation::uniform_code, rect)).value_or("");
    Reader in(reply);
    const Code code = read_code(in);
    return in.finished() ? std::optional(code) : std::nullopt;
  }

  [[nodiscard]] Result<> check_unchanged() const override {
    TRY(call_sandbox(terms_, request_for(Operation::check_unchanged).take()));
    return {};
  }

 private:
  SandboxTerms terms_;
  MapInfo info_;
  Shape chunk_;
  bool top_down_only_;
  std::optional<TileIndex> tiles_;
};

}  // namespace

Result<StoredRaster> open_sandboxed_raster(SandboxTerms terms) {
  TRY_ASSIGN(const std::string reply,
             call_sandbox(terms, request_for(Operation::describe).take(), most_description_bytes));
  Reader in(reply);
  const Description found = read_description(in);
  if (!in.finished()) return malformed_reply(terms);
  return StoredRaster{std::make_unique<SandboxedRaster>(std::move(terms), found),
                      found.top_down_only, found.is_transposed};
}

Result<std::string> answer_about_raster(const StoredRaster& raster, Operation operation,
                                        Reader& in) {
  if (operation == Operation::describe) return describe(raster);
  Writer out;
  if (operation == Operation::check_unchanged) {
    TRY(raster.cells->check_unchanged());
    return out.take();
  }
  const Rect rect = read_rect(in);
  // A server can give each sandbox another header under the same ETag.
  if (!raster.cells->info().rect().contains(rect)) return changed("The source");
  if (operation == Operation::uniform_code) {
    if (const auto code = raster.cells->uniform_code(rect)) write_code(out, *code);
    return out.take();
  }
  static Cells cells;
  TRY(raster.cells->read(rect, cells));
  for (const Code code : cells.palette) write_code(out, code);
  out.raw({reinterpret_cast<const char*>(cells.data()), static_cast<size_t>(rect.cell_count())});
  return out.take();
}

}  // namespace patchcensus
