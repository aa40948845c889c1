// Owns the server's connections, and counts them by user. Only the server's thread may use it.
//
// A connection counts for the user of its last valid token. Until then it is anonymous, and all
// anonymous connections count as one user's, whatever their addresses: behind a proxy every client
// has the same address, and elsewhere one client can have many. But when those are too many, an
// address that floods loses its own first, or it could close the others' before they show a token.
// Those from addresses that have shown a token go last, unless they flood and hold over half.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "api/known_addresses.h"
#include "api/relayed_exchange.h"

namespace patchcensus {

class ConnectionTable {
  struct Group {
    std::list<std::shared_ptr<Connection>> connections;  // The one silent for longest is first.
    std::deque<std::function<void()>> steps;
  };

 public:
  struct Place {
    Group* group = nullptr;  // Null once the connection has been removed.
    std::list<std::shared_ptr<Connection>>::iterator position;
    std::string address;
    uint64_t number = 0;  // In the order of coming.
  };

  // Anonymous connections get a quarter of `max_connections`. `post` runs a function later, on
  // the server's thread.
  ConnectionTable(size_t max_connections, Mailbox::Post post)
      : max_connections_(max_connections), post_(std::move(post)) {}

  // A new connection is never turned away. If there is no room for it, this closes another: an
  // anonymous one if those are at their limit, or else one of the user who has the most.
  [[nodiscard]] Place add(std::shared_ptr<Connection> connection, const std::string& address);

  void remove(Place& place);
  void assign(Place& place, const std::string& user);
  [[nodiscard]] bool knows(const std::string& address) const { return known_.contains(address); }
  [[nodiscard]] KnownAddresses& known() { return known_; }
  static void note_activity(Place& place) { move_to_end(*place.group, place); }

  // Runs a connection's next read or write later. Users take turns, one step each, so a user with a
  // thousand busy connections gets no more of the thread than a user with one.
  void run_in_turn(const Place& place, std::function<void()> step);

 private:
  static void move_to_end(Group& group, Place& place);
  void set_anonymous(const Place& place, bool is_anonymous);
  void make_room();
  [[nodiscard]] std::shared_ptr<Connection> anonymous_to_close() const;
  void run_next_step(Group& group);

  size_t max_connections_;
  Mailbox::Post post_;
  size_t connections_ = 0;
  std::map<std::string, Group> groups_;  // By user.
  Group& anonymous_ = groups_[""];
  uint64_t connections_added_ = 0;

  // The anonymous connections, by address and number. `sizes_` ranks those addresses.
  std::map<std::string, std::map<uint64_t, std::shared_ptr<Connection>>> by_address_;
  std::set<std::pair<size_t, std::string>> sizes_;
  size_t connections_in_bursts_ = 0;  // Beyond the first few of each address.

  KnownAddresses known_;
  std::set<std::shared_ptr<Connection>> anonymous_but_known_;
};

}  // namespace patchcensus
