#pragma once

#include <map>

#include "frontend/dispatch/outlook.h"

namespace trainline {

// What a front-end tells builders of its fragments.
//
// An offer describes each train of its block, which is work for both ends. A node that is behind
// gets more questions, and must not fall further behind by them. So an attempt at a block gets the
// offer once, unless it asks anew, and after that only signs of life.
class Answers {
 public:
  Answers(Host& host, const Config& config, FragmentBuffer& buffer, const Outlook& outlook)
      : host_(host), times_(config), buffer_(buffer), outlook_(outlook) {}

  // The builder last had word from this front-end so long ago.
  void note_heard(unsigned builder, Duration ago) { peers_[builder].heard = host_.now() - ago; }

  // Tells a builder that lacks the fragment what to expect.
  void answer(unsigned builder, TrainKey train, Fragment& fragment);
  // The builder's latest claim wants an answer.
  void answer_claim(unsigned builder, TrainKey train, Fragment& fragment);
  // To a builder that has the offer. It says `Closed` if the train is.
  void remind(unsigned builder, TrainKey train, const Fragment& fragment);
  void send_offer(unsigned builder, TrainKey train, const Fragment& fragment, Offer::Kind kind);
  void tell_of_stored(unsigned builder, TrainKey train, const Fragment& fragment);

 private:
  struct Peer {
    Instant answered{};
    Instant heard{};
  };

  [[nodiscard]] bool must_yield(unsigned builder, const Fragment& fragment) const;
  [[nodiscard]] bool is_answer_under_way(const Peer& peer) const;
  void send(unsigned builder, const Fragment& fragment, Offer offer);
  void tell_of_let_go(unsigned builder, TrainKey train);

  Host& host_;
  ScheduleTimes times_;
  FragmentBuffer& buffer_;
  const Outlook& outlook_;
  std::map<unsigned, Peer> peers_;  // By builder.
};

}  // namespace trainline
