#include "api/gallery.h"

#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/post.hpp>

#include "api/responses.h"

namespace patchcensus {
namespace {

constexpr int lowest_priority = 19;

}  // namespace

void Gallery::answer(const SharedExchange& exchange, const std::string& folder, Painter paint) {
  const auto share = waiting_.take(1);
  if (!share) {
    return exchange->respond(
        problem_response(503, "This node is drawing as many maps as it can; try again shortly."));
  }
  boost::asio::post(threads_, [this, share, exchange, folder, paint = std::move(paint)] {
    setpriority(PRIO_PROCESS, gettid(), lowest_priority);
    auto response = open(folder).and_then([&](const auto& map) { return paint(*map); });
    exchange->respond(response ? std::move(*response) : problem_response(response.error()));
  });
}

void Gallery::stop() {
  threads_.stop();
  threads_.join();
}

Result<std::shared_ptr<const MapPictures>> Gallery::open(const std::string& folder) {
  return open_.get(folder, [&]() -> Result<std::shared_ptr<const MapPictures>> {
    TRY_ASSIGN(auto map, PackedMap::open(store_, folder));
    return std::make_shared<MapPictures>(store_, folder, std::move(map));
  });
}

}  // namespace patchcensus
