#include "api/connection_table.h"

#include <algorithm>
#include <utility>

namespace patchcensus {

ConnectionTable::Place ConnectionTable::add(std::shared_ptr<Connection> connection) {
  make_room();
  ++connections_;
  return {&anonymous_, anonymous_.insert(anonymous_.end(), std::move(connection))};
}

void ConnectionTable::remove(Place& place) {
  --connections_;
  std::exchange(place.group, nullptr)->erase(place.position);
}

void ConnectionTable::move_to_end(Group& group, Place& place) {
  group.splice(group.end(), *place.group, place.position);
  place.group = &group;
}

void ConnectionTable::make_room() {
  const Group* victims = &anonymous_;
  if (anonymous_.size() <= max_connections_ / 4) {
    if (connections_ < max_connections_) return;
    const auto size_of = [](const auto& entry) { return entry.second.size(); };
    victims = &std::ranges::max_element(groups_, {}, size_of)->second;
  }
  std::shared_ptr(victims->front())->close();
}

}  // namespace patchcensus
