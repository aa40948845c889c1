#include "analyses/import/survey_workload.h"

#include "analyses/import/url_source.h"
#include "raster/tiles/tile_grid.h"

namespace patchcensus {
namespace {

// The plan cuts rectangles, so the shares of the list stand in a row. It makes up to 32 leaves.
constexpr Rect all_shares{0, 0, 64, 1};

class Survey final : public Workload {
 public:
  Survey(std::string folder, UrlSource source, std::shared_ptr<Store> store)
      : folder_(std::move(folder)), source_(std::move(source)), store_(std::move(store)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& /*plan*/) const override {
    const Rect shares = is_folder() ? all_shares : Rect{0, 0, 1, 1};
    return {shares, shares, {1, 1}, [](const Rect&) { return 1.0; }};
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& /*watch*/) const override {
    TRY_ASSIGN(const auto files, Snapshot::of(source_.url, source_.options));
    if (!is_folder()) {
      TRY(open_raster(files));
      return Product{
          encode(TileHeaders{.other_files = files->files(), .warnings = files->warnings()})};
    }
    TRY_ASSIGN(const Listing listing, list_tiles(*files));
    const auto start_of = [&](int64_t share) {
      return listing.files.begin() + share * std::ssize(listing.files) / all_shares.cols;
    };
    TRY_ASSIGN(const TileHeaders headers,
               read_tile_headers(*files, listing, {start_of(rect.col), start_of(rect.end_col())}));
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
    if (is_folder()) {
      // The leaves may not all have seen the same files, if one worker's mount is out of date.
      TRY_ASSIGN(const auto files, Snapshot::of(source_.url, source_.options));
      TRY(check_listing(*files, headers.files()));
      TRY(TileGrid::place(source_.url, headers));
    }
    const std::string key = fmt::format("{}{:016x}.tiles", folder_, seal_of(answer));
    TRY(store_->put(key, answer));
    return Outcome{.next_pass = key};
  }

  [[nodiscard]] double share_of_the_rest() const override { return 0.01; }

 private:
  [[nodiscard]] bool is_folder() const { return is_folder_url(source_.url); }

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

std::shared_ptr<const Workload> survey_workload(const Order& order, std::shared_ptr<Store> store,
                                                const StoreSettings& s3, uint64_t memory_bytes) {
  auto source = url_source_of(Json::parse(order.request, nullptr, false), s3, memory_bytes);
  if (!source || !order.carried.empty()) return nullptr;
  return std::make_shared<Survey>(order.output_folder, std::move(*source), std::move(store));
}

}  // namespace patchcensus
