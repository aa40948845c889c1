#include "analyses/import/tile_survey_workload.h"

#include "analyses/import/url_source.h"
#include "raster/tiles/tile_grid.h"

namespace patchcensus {
namespace {

// The plan cuts rectangles, so the shares of the list stand in a row. It makes up to 32 leaves.
constexpr Rect all_shares{0, 0, 64, 1};

class TileSurvey final : public Workload {
 public:
  TileSurvey(std::string folder, UrlSource source, std::shared_ptr<Store> store)
      : folder_(std::move(folder)), source_(std::move(source)), store_(std::move(store)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& /*plan*/) const override {
    return {all_shares, all_shares, {1, 1}, [](const Rect&) { return 1.0; }};
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& /*watch*/) const override {
    TRY_ASSIGN(const auto files, without_patience(list_tiles(source_.url, source_.options)));
    const auto start_of = [&](int64_t share) {
      return files.begin() + share * std::ssize(files) / all_shares.cols;
    };
    TRY_ASSIGN(const TileHeaders headers,
               without_patience(read_tile_headers(
                   source_.url, {start_of(rect.col), start_of(rect.end_col())}, source_.options)));
    return Product{encode(headers)};
  }

  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& answers) const override {
    TileHeaders all;
    for (const std::string& answer : answers) {
      TRY_ASSIGN(const TileHeaders headers, decode_answer(answer));
      all.add(headers);
    }
    return Product{encode(all)};
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    TRY_ASSIGN(const TileHeaders headers, decode_answer(answer));
    // The leaves may not all have seen the same files, if one worker's mount is out of date.
    TRY(without_patience(check_listing(source_.url, source_.options, headers.files())));
    TRY(TileGrid::place(source_.url, headers));
    const std::string key = fmt::format("{}{:016x}.tiles", folder_, seal_of(answer));
    TRY(store_->put(key, answer));
    return Outcome{.next_pass = key};
  }

  [[nodiscard]] double progress_at_end() const override { return 0.01; }

 private:
  static Result<TileHeaders> decode_answer(std::string_view answer) {
    if (auto headers = decode_tile_headers(answer)) return headers;
    return fail(Problem::failed,
                "A worker sent a malformed list of tiles; please report this bug.");
  }

  std::string folder_;
  UrlSource source_;
  std::shared_ptr<Store> store_;
};

}  // namespace

std::shared_ptr<const Workload> tile_survey_workload(const Order& order,
                                                     std::shared_ptr<Store> store,
                                                     const StoreSettings& s3) {
  auto source = url_source_of(Json::parse(order.request, nullptr, false), s3);
  if (!source || !is_folder_url(source->url) || !order.carried.empty()) return nullptr;
  return std::make_shared<TileSurvey>(order.output_folder, std::move(*source), std::move(store));
}

}  // namespace patchcensus
