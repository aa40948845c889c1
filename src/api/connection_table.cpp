#include "api/connection_table.h"

#include <algorithm>
#include <utility>

namespace patchcensus {

ConnectionTable::Place ConnectionTable::add(std::shared_ptr<Connection> connection) {
  make_room();
  ++connections_;
  return {&anonymous_,
          anonymous_.connections.insert(anonymous_.connections.end(), std::move(connection))};
}

void ConnectionTable::remove(Place& place) {
  --connections_;
  std::exchange(place.group, nullptr)->connections.erase(place.position);
}

void ConnectionTable::run_in_turn(const Place& place, std::function<void()> step) {
  Group& group = *place.group;
  group.steps.push_back(std::move(step));
  if (group.steps.size() == 1) post_([this, &group] { run_next_step(group); });
}

// The step stays in the queue while it runs, so that one which adds another starts no second round.
void ConnectionTable::run_next_step(Group& group) {
  group.steps.front()();
  group.steps.pop_front();
  if (!group.steps.empty()) post_([this, &group] { run_next_step(group); });
}

void ConnectionTable::move_to_end(Group& group, Place& place) {
  group.connections.splice(group.connections.end(), place.group->connections, place.position);
  place.group = &group;
}

void ConnectionTable::make_room() {
  const Group* victims = &anonymous_;
  if (anonymous_.connections.size() <= max_connections_ / 4) {
    if (connections_ < max_connections_) return;
    const auto size_of = [](const auto& entry) { return entry.second.connections.size(); };
    victims = &std::ranges::max_element(groups_, {}, size_of)->second;
  }
  std::shared_ptr(victims->connections.front())->close();
}

}  // namespace patchcensus
