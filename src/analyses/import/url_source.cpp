#include "analyses/import/url_source.h"

#include "raster/tiles/tile_set.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

class RemoteRaster final : public CellSource {
 public:
  explicit RemoteRaster(std::unique_ptr<CellSource> raster) : raster_(std::move(raster)) {}

  [[nodiscard]] const MapInfo& info() const override { return raster_->info(); }
  [[nodiscard]] Shape chunk_shape() const override { return raster_->chunk_shape(); }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    return without_patience(raster_->read(rect, cells));
  }
  [[nodiscard]] bool is_gap(const Rect& rect) const override { return raster_->is_gap(rect); }
  [[nodiscard]] Result<> check_unchanged() const override {
    return without_patience(raster_->check_unchanged());
  }
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return raster_->uniform_code(rect);
  }

 private:
  std::unique_ptr<CellSource> raster_;
};

Result<std::unique_ptr<CellSource>> open_files(const UrlSource& source, Store& store) {
  if (source.tiles_key.empty()) return without_patience(open_raster(source.url, source.options));
  TRY_ASSIGN(const TileHeaders headers,
             read_promised(store, source.tiles_key, submit_again, decode_tile_headers));
  return open_tile_set(source.url, headers, source.options);
}

}  // namespace

Result<UrlSource> url_source_of(const Json& source, const StoreSettings& s3) try {
  if (!source.contains("url")) return fail(Problem::bad_input, "The import names no source.");
  UrlSource found{
      .url = source.at("url"),
      .options = {.untrusted = true, .s3 = s3, .allowed_folder = source.value("within", "")}};
  if (const Json band = source.value("band", Json()); !band.is_null()) found.options.band = band;
  if (const Json nodata = source.value("nodata", Json()); !nodata.is_null()) {
    found.options.nodata = nodata.get<Code>();
  }
  return found;
} catch (const Json::exception& error) {
  return fail(Problem::bad_input, "The URL to import is malformed: {}.", error.what());
}

Result<std::shared_ptr<const CellSource>> open_url_source(const UrlSource& source, Store& store) {
  TRY_ASSIGN(auto raster, open_files(source, store));
  return std::make_shared<RemoteRaster>(std::move(raster));
}

}  // namespace patchcensus
