#include "api/connection_table.h"

#include <algorithm>
#include <utility>

namespace patchcensus {
namespace {

// A browser opens six connections at once. An address with no more than this is not taken to flood.
constexpr size_t usual_connections_per_address = 8;

size_t beyond_usual(size_t connections) {
  return connections - std::min(connections, usual_connections_per_address);
}

}  // namespace

ConnectionTable::Place ConnectionTable::add(std::shared_ptr<Connection> connection,
                                            const std::string& address) {
  make_room();
  ++connections_;
  Place place{&anonymous_,
              anonymous_.connections.insert(anonymous_.connections.end(), std::move(connection)),
              address, ++connections_added_};
  set_anonymous(place, true);
  return place;
}

void ConnectionTable::remove(Place& place) {
  --connections_;
  if (place.group == &anonymous_) set_anonymous(place, false);
  std::exchange(place.group, nullptr)->connections.erase(place.position);
}

void ConnectionTable::assign(Place& place, const std::string& user) {
  Group& group = groups_[user];
  if ((place.group == &anonymous_) != (&group == &anonymous_))
    set_anonymous(place, &group == &anonymous_);
  move_to_end(group, place);
  if (&group != &anonymous_) known_.note(user, place.address);
}

void ConnectionTable::set_anonymous(const Place& place, bool is_anonymous) {
  auto& same_address = by_address_[place.address];
  sizes_.erase({same_address.size(), place.address});
  connections_in_bursts_ -= beyond_usual(same_address.size());
  if (is_anonymous) {
    same_address.emplace(place.number, *place.position);
    if (knows(place.address)) anonymous_but_known_.insert(*place.position);
  } else {
    same_address.erase(place.number);
    anonymous_but_known_.erase(*place.position);
  }
  connections_in_bursts_ += beyond_usual(same_address.size());
  if (same_address.empty()) {
    by_address_.erase(place.address);
  } else {
    sizes_.emplace(same_address.size(), place.address);
  }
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
  const auto victim = victims == &anonymous_ ? anonymous_to_close() : victims->connections.front();
  victim->close();
}

std::shared_ptr<Connection> ConnectionTable::anonymous_to_close() const {
  const auto& all = anonymous_.connections;
  // A proxy may open many at once. But a flood through it must leave room for strangers.
  const bool spares_known = anonymous_but_known_.size() <= all.size() / 2;
  // So may one that is not known yet, as long as such bursts are a small part of all.
  const bool spares_bursts = connections_in_bursts_ <= all.size() / 4;
  // Otherwise the address loses one that has held the most beyond the usual for the longest.
  std::shared_ptr<Connection> victim;
  uint64_t most_held = 0;
  for (auto fullest = sizes_.rbegin(); !spares_bursts && fullest != sizes_.rend(); ++fullest) {
    const auto& [size, address] = *fullest;
    if (beyond_usual(size) * all.size() <= most_held) break;
    if (spares_known && knows(address)) continue;
    const auto& [number, oldest] = *by_address_.at(address).begin();
    const uint64_t age = std::min<uint64_t>(connections_added_ - number, all.size());
    if (beyond_usual(size) * age <= most_held) continue;
    most_held = beyond_usual(size) * age;
    victim = oldest;
  }
  if (victim) return victim;
  const auto stranger = std::ranges::find_if(
      all, [&](const auto& each) { return !anonymous_but_known_.contains(each); });
  return stranger != all.end() ? *stranger : all.front();
}

}  // namespace patchcensus
