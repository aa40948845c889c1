#include "analyses/import/survey_workload.h"

#include "analyses/import/url_source.h"
#include "raster/tiles/tile_listing.h"

namespace patchcensus {
namespace {

// The plan cuts rectangles, so the shares of the list stand in a row. It makes up to 32 leaves.
constexpr Rect all_shares{0, 0, 64, 1};

class Survey final : public Workload {
 public:
  Survey(std::string folder, StrangersSource source, std::shared_ptr<Store> store)
      : folder_(std::move(folder)), source_(std::move(source)), store_(std::move(store)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& /*plan*/) const override {
    const Rect shares = is_folder() ? all_shares : Rect{0, 0, 1, 1};
    return {shares, shares, {1, 1}, [](const Rect&) { return 1.0; }};
  }

  // A wrong address or key fails the job here, and not only after every leaf has met it.
  Result<> prepare(const std::vector<Part>& /*parts*/) const override {
    if (!is_folder_url(source_.url) || !source_.options.tiles.empty() ||
        !source_.url.starts_with("s3://"))
      return {};
    const auto listed = list_files(source_.url, source_.options);
    if (listed || listed.error().problem == Problem::unavailable) return {};
    return fail(Error{Problem::bad_input, listed.error().message});
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& /*watch*/) const override {
    TRY_ASSIGN(const TileHeaders headers,
               survey_source(source_, {rect.col, rect.end_col(), all_shares.cols}));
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
    if (is_folder()) TRY(check_survey(source_, headers));
    const std::string key = fmt::format("{}{:016x}.tiles", folder_, seal_of(answer));
    TRY(store_->put(key, answer));
    return Outcome{.next_pass = key};
  }

  [[nodiscard]] double share_of_the_rest() const override { return 0.01; }

 private:
  [[nodiscard]] bool is_folder() const { return is_set_of_tiles(source_.url, source_.options); }

  static Result<TileHeaders> decode_answer(std::string_view answer) {
    if (auto headers = decode_tile_headers(answer)) return headers;
    return fail(Problem::failed,
                "A worker sent a malformed list of tiles; please report this bug.");
  }

  std::string folder_;
  StrangersSource source_;
  std::shared_ptr<Store> store_;
};

}  // namespace

std::shared_ptr<const Workload> survey_workload(const Order& order, std::shared_ptr<Store> store,
                                                const S3Sources& s3, uint64_t memory_bytes) {
  auto source = url_source_of(Json::parse(order.request, nullptr, false), s3, memory_bytes);
  if (!source || !order.carried.empty()) return nullptr;
  return std::make_shared<Survey>(order.output_folder, std::move(*source), std::move(store));
}

}  // namespace patchcensus
