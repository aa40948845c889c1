// A request that has found its route and shown its token. Routes run on the loop's thread.
#pragma once

#include "api/allowance.h"
#include "api/exchange.h"
#include "api/gallery.h"
#include "api/request_text.h"
#include "api/responses.h"
#include "control/control.h"

namespace patchcensus {

// Every control node holds every pending job's request in memory.
inline constexpr uint64_t max_json_bytes = 64 * 1024;

// For all the GeoJSON that a node is taking in at once.
inline constexpr uint64_t max_geojson_memory_bytes = uint64_t{2} << 30;

// What the routes share.
struct Services {
  Control& control;

  // Each runs blocking work on threads of its own, apart from the loop's and from each other, so
  // that a result does not wait behind gigabytes of tables and uploads.
  std::function<void(std::function<void()>)> run_quick;
  std::function<void(std::function<void()>)> run_bulk;

  Allowance downloads{32};
  Allowance upload_bytes{uint64_t{512} << 20};
  Allowance geojson_memory{max_geojson_memory_bytes};
  Gallery gallery{control.context.store};
};

struct Call {
  Services& services;
  SharedExchange exchange;
  Target target;
  std::vector<std::string> parts;  // What stands in the path for each {name}.
  Caller caller;
  Json body;
  std::shared_ptr<const std::string> text;  // A small body that the route is to parse itself.
  std::shared_ptr<void> share;              // Of an allowance.

  [[nodiscard]] Control& control() const { return services.control; }
  [[nodiscard]] Context& context() const { return services.control.context; }

  void refuse(const Error& error) const { exchange->respond(problem_response(error)); }

  // A Reply that answers with the error, or with what `present` makes of the value.
  template <class Present>
  [[nodiscard]] auto replying(Present present) const {
    return [exchange = exchange, present](const auto& result) {
      exchange->respond(result ? *result.map(present) : problem_response(result.error()));
    };
  }
};

}  // namespace patchcensus
