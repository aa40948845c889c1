// Keeps the maps that people are looking at open, and draws them on threads of its own. Those
// threads get only the time that nothing else wants, so panning cannot slow a job.
#pragma once

#include <utility>  // Boost 1.74's Asio forgets it.

#include <boost/asio/thread_pool.hpp>

#include "api/allowance.h"
#include "api/exchange.h"
#include "cluster/recent.h"
#include "packed/map_pictures.h"

namespace patchcensus {

class Gallery {
 public:
  using Painter = std::function<Result<Response>(const MapPictures&)>;

  explicit Gallery(Store& store) : store_(borrowed(store)) {}

  // Answers later with what `paint` makes of the map in `folder`, or at once if too many wait.
  void answer(const SharedExchange& exchange, const std::string& folder, Painter paint);

  // Drops those that wait.
  void stop();

 private:
  [[nodiscard]] Result<std::shared_ptr<const MapPictures>> open(const std::string& folder);

  std::shared_ptr<Store> store_;
  Allowance waiting_{256};
  Recent<MapPictures> open_{4};  // An open map's overviews take 45 MB at most.
  boost::asio::thread_pool threads_{4};
};

}  // namespace patchcensus
