#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "protocol/messages/client_messages.h"
#include "protocol/messages/control_messages.h"
#include "protocol/messages/export_messages.h"
#include "protocol/messages/keeping_messages.h"
#include "protocol/messages/live_messages.h"
#include "protocol/messages/storage_messages.h"
#include "protocol/messages/stream_messages.h"
#include "protocol/messages/train_messages.h"
#include "protocol/messages/transfer_messages.h"

namespace trainline {

// All that nodes say to each other. A message marked "+ payload" is followed by bulk bytes.
// Messages on one link arrive in order; when a link breaks, any of them may be lost.

inline constexpr std::uint32_t kProtocolVersion = 16;

using AnyMessage = std::variant<
    Offer, FragmentData, Lack, Later, Outbid, Closed, Decline, Claims, Pull, Abandon, Assign, Ping,
    TraceRequest, TraceReply, PieceOffer, PiecePull, PieceData, PieceAck, PieceCancel, PieceRequest,
    HoldingsRequest, HoldingsReply, Subscribe, Unsubscribe, CatalogEntry, CatalogSnapshot, Propose,
    Report, ControlBeat, StartRequest, StopRequest, ConstantsRequest, Reply, StatusRequest,
    StatusReply, Watch, FramesRequest, LiveTrain, FramesReply, Peek, PeekData, RebuildRequest,
    ReloadRequest, RosterNews, Drain, StorageFull, KeepRequest, KeepPromise, SalvageRequest,
    PromiseRequest, WitnessCopyRequest, WitnessCopy, RecoverRequest, CatalogQuery, CatalogOffer,
    CatalogRequest, ExportPoll, ExportJobs, ExportQuery, StreamWish, StreamDeal, TuningRequest,
    CopyRequest, StepFinding, CatalogPart, FeedMark, RestartRequest, Farewell, Recount, SpareOffer>;

// Copying or moving so large a variant takes a compiler many seconds, in each file that does it.
struct Message : AnyMessage {
  using AnyMessage::AnyMessage;
  Message();
  Message(const Message& other);
  Message(Message&& other) noexcept;
  Message& operator=(const Message& other);
  Message& operator=(Message&& other) noexcept;
  ~Message();
};

std::string encode_message(const Message& message);
std::optional<Message> decode_message(std::string_view bytes);

}  // namespace trainline
