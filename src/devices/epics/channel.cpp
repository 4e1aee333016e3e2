#include "epics/channel.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

namespace trainline::devices::epics {
namespace {

using Kind = Receipt::Kind;

// libca waits 10 s before it searches for a lost PV, and then up to five minutes between searches
// unless a caRepeater relays the IOC's beacons. A new channel searches at once.
constexpr Duration kFirstSearch = 1s;
constexpr Duration kLongestSearch = 16s;
constexpr Duration kOldestQuestion = 500ms;
constexpr unsigned kPriorities = 10;  // The lowest of libca's 100.

Receipt receipt_of(int status, Value sent) {
  if (status == ca::kNormal) return {Kind::processed, {}, std::move(sent)};
  if (status == ca::kNoWriteAccess) return {Kind::rejected, "grants no write access"};
  if (status == ca::kPutFailed)
    return {Kind::failed, "reported an error, but may have taken the value"};
  return {Kind::lost, fmt::format("did not confirm the write: {}", ca::ca_message(status))};
}

}  // namespace

std::shared_ptr<Channel::Link> Channel::link_to(const std::string& ioc) {
  // Never destroyed, like the client.
  static auto* const kByIoc = new std::map<std::string, std::shared_ptr<Link>>;
  std::shared_ptr<Link>& found = (*kByIoc)[ioc];
  if (!found) found = std::make_shared<Link>();
  return found;
}

Channel::Channel(std::string name, Type type, Listener listener, const Channel* sibling)
    : name_(std::move(name)),
      type_(type),
      listener_(std::move(listener)),
      attempt_(sibling != nullptr ? sibling->attempt_ : 0),
      search_anew_after_(kFirstSearch) {
  open();
}

Channel::Channel(const Channel& other, Listener listener)
    : name_(other.name_),
      type_(other.type_),
      listener_(std::move(listener)),
      attempt_(other.attempt_ + 1),
      sought_long_form_(true),
      search_anew_after_(kFirstSearch) {
  open();
}

Channel::~Channel() { close(); }

void Channel::open() {
  searched_for_ = {};
  const int status =
      ca::ca_create_channel(name_.c_str(), on_connection, this, attempt_ % kPriorities, &handle_);
  if (status == ca::kNormal) return;
  handle_ = nullptr;
  listener_(out_of_reach(fmt::format("cannot be searched for: {}", ca::ca_message(status))));
}

void Channel::close() {
  if (handle_ != nullptr) ca::ca_clear_channel(std::exchange(handle_, nullptr));
  subscription_ = nullptr;
  for (const Request& request : std::exchange(requests_, {})) {
    request.done({.status = ca::kDisconnected});
  }
  put_orphaned_ = must_reopen_ = false;
}

void Channel::note_heard(WallTime time) const {
  // The clock may have stepped back.
  link_->last_heard = std::min<WallTime>(std::max(link_->last_heard.load(), time),
                                         std::chrono::system_clock::now());
}

void Channel::note_answer(WallTime asked) const {
  link_->asked = asked;
  note_heard(asked);
}

Sample Channel::sample_of(const ca::Event& event) const {
  // What comes after a silence may have waited through it, until a fresh probe has been answered.
  // A delay that builds up leaves no silence, and only the probes show it.
  const WallTime now = std::chrono::system_clock::now();
  if (event.status == ca::kNormal && now - link_->last_heard.load() <= kLongestSilence &&
      now - link_->asked <= kOldestQuestion) {
    note_heard(now);
  }
  Sample sample = decode(type_, event);
  sample.source = {link_, &link_->last_heard};
  return sample;
}

void Channel::on_connection(ca::ConnectionEvent event) {
  Channel& self = *static_cast<Channel*>(ca::ca_puser(event.channel));
  self.ioc_.clear();
  self.silent_ = false;
  const bool up = event.operation == ca::kConnectionUp;
  if (up) self.link_ = link_to(ca::ca_host_name(event.channel));
  // An IOC that has only just been found has had no silence, and is asked for its values after
  // this.
  if (up && self.link_->last_heard.load() == WallTime{}) {
    self.note_answer(std::chrono::system_clock::now());
  }
  self.was_answered_ = up && !self.is_astray();
  self.must_reopen_ = up && (self.put_orphaned_ || self.is_astray());
  if (up && !self.must_reopen_) {
    self.ioc_ = ca::ca_host_name(event.channel);
    self.field_ = {ca::Form{ca::ca_field_type(event.channel)}, ca::ca_element_count(event.channel)};
    self.searched_for_ = {};
    self.search_anew_after_ = kFirstSearch;
    self.seek_long_form();
  }
  self.follow();
}

void Channel::seek_long_form() {
  if (type_ != Type::text || field_.form != ca::Form::string ||
      name_.find_first_of("$[{", name_.find('.')) != std::string::npos ||
      std::exchange(sought_long_form_, true)) {
    return;
  }
  const char* suffix = name_.find('.') == std::string::npos ? ".VAL$" : "$";
  long_form_ = std::make_unique<Channel>(name_ + suffix, type_, [](const Sample&) {});
  long_form_awaited_ = kFirstSearch;
}

void Channel::weigh_long_form(Duration tick) {
  const bool was_awaited = long_form_awaited_ > 0s;
  long_form_awaited_ -= std::min(tick, long_form_awaited_);
  if (!long_form_->ioc_.empty() && !has_write_pending()) {
    if (long_form_->field_.count > ca::kStringBytes) {
      name_ = long_form_->name_;
      must_reopen_ = true;
    }
    long_form_.reset();
    long_form_awaited_ = {};
  }
  if (was_awaited && long_form_awaited_ == 0s && !must_reopen_) follow();
}

std::string Channel::ioc() const {
  if (!ioc_.empty() || handle_ == nullptr) return ioc_;
  const std::string address = ca::ca_host_name(handle_);
  return address == "<disconnected>" ? "" : address;
}

void Channel::on_tick(Duration tick, bool ioc_is_silent) {
  if (long_form_) weigh_long_form(tick);
  if (must_reopen_ || is_astray()) {
    close();
    ioc_.clear();
    attempt_ = std::max(attempt_, link_->attempt);
    return open();
  }
  if (!ioc_.empty()) {
    // A libca that is bound to its own lookup (host_names.cpp) changes a number for a name.
    const bool renamed = ioc_ != ca::ca_host_name(handle_);
    if (renamed) link_ = link_to(ioc_ = ca::ca_host_name(handle_));
    if (std::exchange(silent_, ioc_is_silent) == ioc_is_silent && !renamed) return;
    // A silent IOC's monitors are only ignored. Ending thousands would keep it from answering.
    return silent_ ? listener_(hindered()) : follow();
  }
  // A connection that is only unresponsive must stay. It may hold a write, which a write on a new
  // connection could overtake.
  if (is_unresponsive()) return;
  searched_for_ += tick;
  if (searched_for_ < search_anew_after_) return;
  search_anew_after_ = std::min(2 * search_anew_after_, kLongestSearch);
  close();
  open();
}

// A new monitor begins with the present value, so one from before an outage is never shown again.
void Channel::follow() {
  if (subscription_ != nullptr) ca::ca_clear_subscription(std::exchange(subscription_, nullptr));
  if (!obstacle().empty()) return listener_(hindered());
  const bool is_label = type_ == Type::text && field_.form == ca::Form::enumerated;
  const long events = ca::kOnValueAndAlarm | (is_label ? ca::kOnProperty : 0);
  const int status = ca::ca_create_subscription(form_to_read(type_, field_), 0, handle_, events,
                                                on_change, this, &subscription_);
  awaits_first_value_ = status == ca::kNormal;
  if (status == ca::kNormal) return;
  subscription_ = nullptr;
  listener_(decode(type_, {.status = status}));
}

void Channel::on_change(ca::Event event) {
  Channel& self = *static_cast<Channel*>(event.user);
  if (std::exchange(self.awaits_first_value_, false) && event.status == ca::kNormal) {
    self.was_answered_ = true;
  }
  if (self.silent_) return;
  const Sample sample = self.sample_of(event);
  const auto* text = std::get_if<std::string>(&sample.value);
  const bool may_be_cut = text != nullptr && text->size() + 1 >= ca::kStringBytes;
  if (!may_be_cut || self.long_form_awaited_ == 0s) self.listener_(sample);
}

std::string Channel::obstacle() const {
  if (ioc_.empty()) return "is disconnected";
  return silent_ ? "is on an IOC that does not answer" : misfit(type_, field_);
}

Sample Channel::hindered() const {
  return {.reached = !ioc_.empty() && !silent_, .fault = obstacle()};
}

void Channel::send(const std::function<int(Request*)>& call,
                   std::function<void(const ca::Event&)> done) {
  Request& request = requests_.emplace_back(Request{this, std::move(done)});
  const int status = call(&request);
  if (status != ca::kNormal) on_answer({.user = &request, .status = status});
}

void Channel::on_answer(ca::Event event) {
  auto* request = static_cast<Request*>(event.user);
  const auto done = std::move(request->done);
  request->channel->requests_.remove_if([&](const Request& it) { return &it == request; });
  done(event);
}

void Channel::ask(ca::Form form, unsigned long count, std::function<void(const ca::Event&)> done) {
  send(
      [&](Request* request) {
        return ca::ca_array_get_callback(form, count, handle_, on_answer, request);
      },
      std::move(done));
}

void Channel::get(Listener done) {
  if (!obstacle().empty()) return done(hindered());
  ask(form_to_read(type_, field_), 0,
      [this, done = std::move(done)](const ca::Event& event) { done(sample_of(event)); });
}

void Channel::get_limits(std::function<void(std::optional<Limits>)> done) {
  if (!hindered().reached) return done(std::nullopt);
  ask(form_of_limits(field_), 1, [this, done = std::move(done)](const ca::Event& event) {
    if (event.status == ca::kDisconnected) return done(std::nullopt);
    done(decode_limits(field_, event));
  });
}

void Channel::probe(std::function<void(bool)> done) {
  const WallTime asked = std::chrono::system_clock::now();
  ask(field_.form, 1,
      [this, asked, writes = writes_sent_, done = std::move(done)](const ca::Event& event) {
        if (event.status != ca::kDisconnected) note_answer(asked);
        if (event.status == ca::kNormal) writes_received_ = writes;
        done(event.status != ca::kDisconnected);
      });
}

std::optional<Encoded> Channel::prepare(const Value& value,
                                        const std::function<void(Receipt)>& done) {
  std::string cause = obstacle();
  // The IOC would hold up all else on the connection, stops too, until that write has ended.
  if (cause.empty() && awaiting_put_) cause = "is still processing an earlier write";
  try {
    if (cause.empty()) return encode(value, field_);
  } catch (const std::invalid_argument& error) {
    cause = error.what();
  }
  done({Kind::rejected, std::move(cause)});
  return std::nullopt;
}

// A plain write has an answer only if it fails. The IOC takes a connection's requests in order, so
// that comes before the answer to a later read.
void Channel::put(const Value& value, std::function<void(Receipt)> done) {
  const std::optional<Encoded> it = prepare(value, done);
  if (!it) return;
  const int status = ca::ca_array_put(it->form, it->count, handle_, it->bytes.data());
  if (status != ca::kNormal) return done(receipt_of(status, {}));
  ++plain_puts_;
  ++writes_sent_;
  probe([this, done = std::move(done), sent = it->value](bool answered) {
    --plain_puts_;
    put_orphaned_ = !answered;
    const int outcome = std::exchange(put_status_, ca::kNormal);
    done(receipt_of(answered ? outcome : ca::kDisconnected, sent));
  });
}

void Channel::put_and_await(const Value& value, std::function<void(Receipt)> done) {
  const std::optional<Encoded> it = prepare(value, done);
  if (!it) return;
  awaiting_put_ = true;
  send(
      [&](Request* request) {
        return ca::ca_array_put_callback(it->form, it->count, handle_, it->bytes.data(), on_answer,
                                         request);
      },
      [this, done = std::move(done), sent = it->value](const ca::Event& event) {
        awaiting_put_ = false;
        put_orphaned_ = event.status == ca::kDisconnected;
        done(receipt_of(event.status, sent));
      });
  ++writes_sent_;
  probe([](bool /*answered*/) {});
}

void Channel::on_exception(ca::Exception exception) {
  if (exception.operation == ca::kOperationPut && exception.channel != nullptr) {
    static_cast<Channel*>(ca::ca_puser(exception.channel))->put_status_ =
        static_cast<int>(exception.status);
    return;
  }
  spdlog::warn("EPICS: {}: {}", ca::ca_message(exception.status),
               exception.context == nullptr ? "" : exception.context);
}

}  // namespace trainline::devices::epics
