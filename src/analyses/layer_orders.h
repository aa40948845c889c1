// An order for several maps, as one order for each (census/layers.h).
//
// A job counts its layers in turn. To the executor they are further passes, so retries, takeovers
// and progress work as for one map. Order::carried is the layer's number, a colon, and what that
// layer's own pass has left.
#pragma once

#include "exec/workload.h"

namespace patchcensus {

// A member of such an order's request: [{"maps": [NAME], "legend"}], for the maps that have a
// legend in the ledger. The years of one product share one, so it is sent once.
inline constexpr const char* map_legends = "map_legends";

// The map's name, or if the request has years, that layer's year.
[[nodiscard]] std::string name_of_layer(std::string_view request, size_t layer,
                                        const std::string& map);

// The one that the order's present pass is for.
[[nodiscard]] size_t layer_of_pass(const Order& order);
[[nodiscard]] std::string carried_within_layer(const Order& order);

// What would be ordered for that map alone.
[[nodiscard]] std::string request_of_layer(const Order& order, size_t layer);
[[nodiscard]] Order order_of_layer(const Order& order, size_t layer);

// `pass` is that of order_of_layer, for the layer_of_pass.
[[nodiscard]] std::shared_ptr<const Workload> as_pass_of_layers(
    const Order& order, std::shared_ptr<const Workload> pass);

}  // namespace patchcensus
