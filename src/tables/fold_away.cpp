// Hubs take their turns from the shortest perimeter up. In its turn, a hub first passes on each
// record whose mask also links it to a later hub: there most records add up or say nothing new.
// If it lies on no rim, it is then folded away:
//
//     It goes to the first neighbour that it is linked to. "If b, and not a" is filed as the terms
//     "if b" less "if a and b". Its neighbours are linked to each other in its place. And in the
//     jobs where no link holds, it is a closed patch.
#include <numeric>

#include "base/pulse.h"
#include "tables/network.h"

namespace patchcensus::tables {
namespace {

// A hub stays if folding it would leave this many more records on hubs that stay.
constexpr int64_t most_growth = 16;
constexpr size_t most_links_of_folded = 200;  // Each two of them may give a new link.

// In noise, terms multiply on their way to later hubs. Once they take this much more than at first,
// all further hubs stay. Their bytes are counted after so many new terms and links.
constexpr uint64_t most_bytes_gained = 48 << 20;
constexpr uint64_t records_between_counts = 1 << 18;

// Adds up the terms that have the same mask.
class TermAdder {
 public:
  void add_up(std::vector<Term>& terms) {
    if (terms.size() < 2) return;
    uint16_t count = 0;
    for (size_t i = 0; i < terms.size(); ++i) {
      if (uint16_t& place = place_of_[terms[i].in]; place != 0) {
        terms[place - 1].add(terms[i]);
      } else {
        terms[count] = terms[i];
        place = ++count;
      }
    }
    terms.resize(count);
    for (const Term& term : terms) place_of_[term.in] = 0;
    std::erase_if(terms, [](const Term& term) { return term.is_zero(); });
  }

 private:
  std::array<uint16_t, mask_count> place_of_{};  // Counted from 1.
};

// Keeps those that no earlier cell makes needless.
void thin_firsts(std::vector<First>& firsts, Place own) {
  std::ranges::sort(firsts, {}, [](const First& each) { return std::pair(each.place, each.in); });
  auto end = firsts.begin();
  for (const First first : firsts) {
    const auto implies = [&](const First& earlier) { return is_within(earlier.in, first.in); };
    if (first.place < own && std::none_of(firsts.begin(), end, implies)) *end++ = first;
  }
  firsts.erase(end, firsts.end());
}

// Here a hub goes by its turn.
class Turns {
 public:
  Turns(Network& network, const FateSink& closed) : network_(network), closed_(closed) {
    const std::vector<Patch>& hubs = network.hubs.open;
    std::vector<std::pair<uint64_t, uint32_t>> order(hubs.size());
    for (uint32_t hub = 0; hub < hubs.size(); ++hub) order[hub] = {hubs[hub].perimeter_faces, hub};
    std::ranges::sort(order);
    std::vector<uint32_t> turn_of(hubs.size());
    for (const auto& [faces, hub] : order) {
      turn_of[hub] = static_cast<uint32_t>(hubs_.size());
      hubs_.push_back({hub});
    }
    for (Rim& rim : network.hubs.rims) {
      for (RimRun& run : rim) {
        if (run.patch != no_patch) hubs_[run.patch = turn_of[run.patch]].stays = true;
      }
    }
    for (const HubLink& link : std::exchange(network.links, {}))
      add_link(link.in, turn_of[link.a], turn_of[link.b]);
  }

  void take_all() {
    const uint64_t most_bytes = memory_bytes() + most_bytes_gained;
    bool has_room = true;
    for (uint32_t hub = 0; hub < hubs_.size(); ++hub) {
      if (hub % 256 == 0) show_life();
      done_ = hub + 1;
      pass_links_on(hub);
      pass_gains_on(hub);
      if (has_room && new_records_ > records_between_counts) {
        has_room = memory_bytes() <= most_bytes;
        new_records_ = 0;
      }
      hubs_[hub].stays = hubs_[hub].stays || !has_room || !try_to_fold(hub);
      if (!hubs_[hub].stays) continue;
      for (const Arc& arc : arcs_) add_link(arc.in, hub, arc.to);
    }
    keep_the_rest();
  }

 private:
  static constexpr uint32_t none = UINT32_MAX;

  struct Arc {
    Mask in;
    uint32_t to;
  };
  struct Hub {
    uint32_t number;  // In the network.
    bool stays = false;
    uint32_t last_filed = none;
  };
  struct Filed {
    Arc arc;
    uint32_t before;
  };
  // A link, a term or a first cell that a fate still depends on.
  struct Open {
    Mask in;
    enum Kind : uint8_t { link, term, first } kind;
    uint32_t index;
  };

  [[nodiscard]] uint64_t memory_bytes() const {
    return network_.memory_bytes() + filed_.size() * sizeof(Filed);
  }
  Gains& gains_of(uint32_t hub) { return network_.gains[hubs_[hub].number]; }
  Patch& patch_of(uint32_t hub) { return network_.hubs.open[hubs_[hub].number]; }

  // A link waits with the end whose turn comes next.
  void add_link(Mask in, uint32_t a, uint32_t b) {
    if (a == b) return;
    if (a > b) std::swap(a, b);
    if (a < done_) std::swap(a, b);
    if (a < done_) return network_.links.push_back({in, a, b});
    uint32_t at = free_;
    if (at == none) {
      at = static_cast<uint32_t>(filed_.size());
      filed_.emplace_back();
    } else {
      free_ = filed_[at].before;
    }
    filed_[at] = {{in, b}, std::exchange(hubs_[a].last_filed, at)};
  }

  void add_term(uint32_t hub, const Term& term) {
    constexpr size_t least_terms_added_up = 256;
    std::vector<Term>& terms = gains_of(hub).terms;
    if (terms.size() == terms.capacity() && terms.size() >= least_terms_added_up) {
      adder_.add_up(terms);
      terms.reserve(2 * terms.size());
    }
    terms.push_back(term);
  }

  void add_first(uint32_t hub, const First& first) {
    if (first.place < patch_of(hub).first) gains_of(hub).firsts.push_back(first);
  }

  // The latest hub that `in` links this one to, by the arcs that lead to later ones.
  [[nodiscard]] uint32_t later_hub_under(Mask in) const {
    uint32_t latest = 0;
    for (const Arc& arc : std::span(arcs_).first(later_arcs_))
      latest = std::max(latest, is_within(arc.in, in) ? arc.to : 0);
    return latest == 0 ? none : latest;
  }

  // Leaves the hub's arcs that are needed, from the latest neighbour down. A mask's subsets are
  // lower numbers, and so are looked at before it.
  void pass_links_on(uint32_t hub) {
    waiting_.clear();
    for (uint32_t at = hubs_[hub].last_filed; at != none;) {
      waiting_.push_back(filed_[at].arc);
      at = std::exchange(filed_[at].before, std::exchange(free_, at));
    }
    std::ranges::sort(waiting_, {}, [hub](const Arc& arc) {
      return arc.to > hub ? uint64_t{arc.in} << 32 | ~arc.to
                          : uint64_t{1} << 63 | uint64_t{~arc.to} << 16 | arc.in;
    });
    arcs_.clear();
    later_arcs_ = 0;
    for (const Arc& arc : waiting_) {
      bool is_known = false;
      for (size_t i = arcs_.size(); i > later_arcs_ && arcs_[i - 1].to == arc.to; --i)
        is_known |= is_within(arcs_[i - 1].in, arc.in);
      if (is_known) continue;
      if (const uint32_t later = later_hub_under(arc.in); later != none) {
        add_link(arc.in, later, arc.to);
      } else {
        arcs_.push_back(arc);
        later_arcs_ += arc.to > hub ? 1 : 0;
      }
    }
    std::ranges::sort(std::span(arcs_).first(later_arcs_), {},
                      [](const Arc& arc) { return uint64_t{~arc.to} << 16 | arc.in; });
  }

  void pass_gains_on(uint32_t hub) {
    Gains& gains = gains_of(hub);
    adder_.add_up(gains.terms);
    thin_firsts(gains.firsts, patch_of(hub).first);
    std::erase_if(gains.terms, [&](const Term& term) {
      const uint32_t later = later_hub_under(term.in);
      if (later != none) add_term(later, term);
      return later != none;
    });
    std::erase_if(gains.firsts, [&](const First& first) {
      const uint32_t later = later_hub_under(first.in);
      if (later != none) add_first(later, first);
      return later != none;
    });
  }

  // Whether the hub goes to the neighbour of arcs_[i] in any job that merges `in`.
  [[nodiscard]] bool may_take(size_t i, Mask in) const {
    return std::ranges::none_of(std::span(arcs_).first(i),
                                [in](const Arc& arc) { return is_within(arc.in, in); });
  }

  bool try_to_fold(uint32_t hub) {
    if (arcs_.size() > most_links_of_folded) return false;
    Gains& gains = gains_of(hub);
    const Patch& own = patch_of(hub);
    // What goes to a later hub mostly adds up there, so it does not count.
    int64_t growth = -std::ssize(arcs_) - std::ssize(gains.terms) - std::ssize(gains.firsts) - 1;
    new_links_.clear();
    for (size_t i = 0; i < arcs_.size(); ++i) {
      for (const Arc& other : std::span(arcs_).subspan(i + 1)) {
        const Mask both = arcs_[i].in | other.in;
        if (arcs_[i].to == other.to || !may_take(i, both)) continue;
        new_links_.push_back({both, arcs_[i].to, other.to});
        growth += other.to < hub ? 1 : 0;
      }
    }
    if (growth > most_growth || !share_terms(hub, most_growth - growth)) return false;
    new_records_ += new_terms_.size() + new_links_.size() + gains.firsts.size() * arcs_.size();
    for (const auto& [to, term] : new_terms_) add_term(to, term);
    for (const HubLink& link : new_links_) add_link(link.in, link.a, link.b);
    if (closed_) list_fates(hub);
    gains.firsts.push_back({bit_of(own.code), own.first});
    for (const First& first : gains.firsts) {
      for (size_t i = 0; i < arcs_.size(); ++i) {
        const Mask both = arcs_[i].in | first.in;
        if (first.place < patch_of(arcs_[i].to).first && may_take(i, both))
          add_first(arcs_[i].to, {both, first.place});
      }
    }
    gains = {};
    return true;
  }

  // Lists what each neighbour gains. `rest_` is what the hub has in the jobs where none of the arcs
  // so far holds. False if more than `room` terms would go to hubs that stay.
  bool share_terms(uint32_t hub, int64_t room) {
    new_terms_.clear();
    rest_ = gains_of(hub).terms;
    rest_.push_back(Term::of(bit_of(patch_of(hub).code), patch_of(hub)));
    for (const Arc& arc : arcs_) {
      taken_ = rest_;
      for (Term& term : taken_) term.in |= arc.in;
      adder_.add_up(taken_);
      if (arc.to < hub && (room -= std::ssize(taken_)) < 0) return false;
      for (const Term& term : taken_) new_terms_.emplace_back(arc.to, term);
      if (&arc == &arcs_.back()) break;
      for (const Term& term : taken_) rest_.push_back(term.negated());
      adder_.add_up(rest_);
    }
    return true;
  }

  void list_fates(uint32_t hub) {
    const Gains& gains = gains_of(hub);
    open_.clear();
    for (const Arc& arc : arcs_) open_.push_back({arc.in, Open::link, 0});
    for (uint32_t i = 0; i < gains.terms.size(); ++i)
      open_.push_back({gains.terms[i].in, Open::term, i});
    for (uint32_t i = 0; i < gains.firsts.size(); ++i)
      open_.push_back({gains.firsts[i].in, Open::first, i});
    decide(gains, patch_of(hub), bit_of(patch_of(hub).code), 0, 0);
  }

  // Decides one group after another, until no record of open_ from `begin` on is in doubt. Links
  // come first, since one that holds ends the search.
  void decide(const Gains& gains, Patch patch, Mask in, Mask out, size_t begin) {
    const size_t end = open_.size();
    Mask next = 0;
    int least_doubt = INT32_MAX;
    for (size_t i = begin; i < end; ++i) {
      const Open record = open_[i];
      if ((record.in & out) != 0) continue;
      if (const auto missing = static_cast<Mask>(record.in & ~in); missing != 0) {
        open_.push_back(record);
        const int doubt = std::popcount(missing) + (record.kind == Open::link ? 0 : 16);
        if (doubt < least_doubt) std::tie(least_doubt, next) = std::pair(doubt, missing);
      } else if (record.kind == Open::link) {
        return open_.resize(end);
      } else if (record.kind == Open::term) {
        gains.terms[record.index].add_to(patch);
      } else {
        patch.first = std::min(patch.first, gains.firsts[record.index].place);
      }
    }
    if (next == 0) return closed_(in, out, patch);
    next &= -next;
    decide(gains, patch, in | next, out, end);
    decide(gains, patch, in, out | next, end);
    open_.resize(end);
  }

  void keep_the_rest() {
    std::vector<Patch> patches;
    std::vector<Gains> gains;
    for (Hub& hub : hubs_) {
      if (!hub.stays) continue;
      patches.push_back(network_.hubs.open[hub.number]);
      Gains& own = gains.emplace_back(std::move(network_.gains[hub.number]));
      adder_.add_up(own.terms);
      if (own.terms.capacity() > 2 * own.terms.size() + 4) own.terms.shrink_to_fit();
      thin_firsts(own.firsts, patches.back().first);
      hub.number = static_cast<uint32_t>(gains.size() - 1);
    }
    network_.hubs.open = std::move(patches);
    network_.gains = std::move(gains);
    for (HubLink& link : network_.links)
      link = {link.in, hubs_[link.a].number, hubs_[link.b].number};
    for (Rim& rim : network_.hubs.rims) {
      for (RimRun& run : rim) {
        if (run.patch != no_patch) run.patch = hubs_[run.patch].number;
      }
    }
  }

  Network& network_;
  const FateSink& closed_;
  std::vector<Hub> hubs_;
  uint32_t done_ = 0;         // So many have had their turns, or are having it.
  std::vector<Filed> filed_;  // A list for each hub, and one of free places.
  uint32_t free_ = none;
  TermAdder adder_;
  uint64_t new_records_ = 0;

  // Of the hub whose turn it is.
  std::vector<Arc> waiting_;
  std::vector<Arc> arcs_;
  size_t later_arcs_ = 0;  // They come first.
  std::vector<HubLink> new_links_;
  std::vector<std::pair<uint32_t, Term>> new_terms_;
  std::vector<Term> rest_;
  std::vector<Term> taken_;
  std::vector<Open> open_;
};

}  // namespace

void fold_away(Network& network, const FateSink& closed) {
  Turns(network, closed).take_all();
}

}  // namespace patchcensus::tables
