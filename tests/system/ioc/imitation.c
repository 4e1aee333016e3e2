// Imitates the motor record, which no package offers. The same tests pass on the real one: see
// controller.c. It has limit switches at -8 and 8, and prints each target that it takes.
#include <callback.h>
#include <dbAccess.h>
#include <dbEvent.h>
#include <epicsExport.h>
#include <math.h>
#include <recGbl.h>
#include <recSup.h>
#include <stdio.h>
#include <stdlib.h>

#define GEN_SIZE_OFFSET
#include "motorRecord.h"

#define SHOW(field, value)                                \
  if (motor->field != (value)) {                          \
    motor->field = (value);                               \
    db_post_events(motor, &motor->field, DBE_VALUE);      \
  }

static const double kStepSeconds = 0.02;
static const double kSwitch = 8;

static void halt(motorRecord* motor) {
  motor->lval = motor->dval = motor->ldvl = motor->rbv;
  SHOW(val, motor->rbv)
  SHOW(movn, 0)
  SHOW(dmov, 1)
}

static void follow_mode(motorRecord* motor) {
  if (motor->wait > 0 && motor->poll > 0 && motor->spmg < motorModeMove) {
    // The real one is done if it is paused as it turns round, but keeps the target.
    motor->wait = 0;
    motor->held = 1;
    SHOW(movn, 0)
    SHOW(dmov, 1)
  }
  if (motor->held && motor->spmg >= motorModeMove) {
    motor->held = 0;
    motor->lval = motor->dval;
    SHOW(val, motor->dval)
    SHOW(dmov, 0)
  }
}

static void step(epicsCallback* timer) {
  motorRecord* motor = timer->user;
  dbScanLock((dbCommon*)motor);
  follow_mode(motor);
  if (motor->late > 0) {
    motor->late -= kStepSeconds;
    if (motor->late <= 0 && motor->dval != motor->ldvl) SHOW(dmov, 0)
  }
  if (motor->wait > 0) {
    motor->wait -= kStepSeconds;
    SHOW(movn, 0)
    SHOW(rcnt, motor->wait <= 0)
  } else if (!motor->dmov && motor->spmg >= motorModeMove) {
    SHOW(movn, 1)
    motor->ldvl = motor->dval;
    const double reach = motor->velo * kStepSeconds;
    const double next = fmin(fmax(motor->lval, motor->rbv - reach), motor->rbv + reach);
    const double position = fmin(fmax(next, -kSwitch), kSwitch);
    recGblGetTimeStamp(motor);
    SHOW(rbv, position)
    SHOW(drbv, position)
    SHOW(hls, position >= kSwitch)
    SHOW(lls, position <= -kSwitch)
    if (position != next || position == motor->lval) halt(motor);
  }
  dbScanUnlock((dbCommon*)motor);
  callbackRequestDelayed(timer, kStepSeconds);
}

static long init_record(dbCommon* record, int pass) {
  if (pass == 0) return 0;
  epicsCallback* timer = calloc(1, sizeof *timer);
  *timer = (epicsCallback){.callback = step, .user = record};
  record->udf = 0;
  recGblResetAlarms(record);
  callbackRequestDelayed(timer, kStepSeconds);
  return 0;
}

static long process(dbCommon* record) {
  motorRecord* motor = (motorRecord*)record;
  follow_mode(motor);
  if (motor->stop) {
    motor->stop = 0;
    if (motor->held) {
      SHOW(dmov, 1)  // The real one keeps a target for which it has not set off.
    } else if (motor->wait > 0 && motor->poll > 0) {
      // The real one does this if the stop comes just as it is to set off again.
      motor->wait = 0;
      motor->late = motor->poll;
      SHOW(movn, 0)
      SHOW(dmov, 1)
    } else if (motor->wait <= 0 && motor->rcnt) {
      SHOW(movn, 0)
      SHOW(dmov, 1)  // The real one keeps the target of a retry.
    } else if (motor->wait <= 0 && motor->late <= 0) {
      halt(motor);  // The real one forgets a stop while it turns round.
    }
  } else if (motor->val != motor->lval) {
    SHOW(dmov, 0)
    const double approach = motor->val - motor->bdst;
    SHOW(lvio, fmax(motor->val, approach) > motor->dhlm || fmin(motor->val, approach) < motor->dllm)
    if (motor->lvio) motor->val = motor->lval;
    if (!motor->lvio) fprintf(stderr, "took %s %g\n", motor->name, motor->val);
    SHOW(rcnt, 0)
    if ((motor->val - motor->rbv) * (motor->lval - motor->rbv) < 0) motor->wait = motor->dly;
    motor->lval = motor->val;
    // The real one does not pass on a VAL that is back at that of its last move.
    if (!motor->held || motor->val != motor->rbv) motor->dval = motor->val;
    motor->held = motor->spmg < motorModeMove && !motor->movn;
  }
  recGblGetTimeStamp(motor);
  const unsigned short alarm = recGblResetAlarms(motor);
  db_post_events(motor, &motor->val, DBE_VALUE | alarm);
  if (alarm) db_post_events(motor, &motor->rbv, alarm);
  return dbPutLink(&motor->rlnk, DBR_DOUBLE, &motor->rbv, 1);
}

static long get_control_double(DBADDR* address, struct dbr_ctrlDouble* limits) {
  const motorRecord* motor = (motorRecord*)address->precord;
  *limits = (struct dbr_ctrlDouble){0, 0};
  if (address->pfield == &motor->bdst || (char*)address->pfield >= (char*)&motor->uchr) return 0;
  recGblGetControlDouble(address, limits);
  if (address->pfield == &motor->val) *limits = (struct dbr_ctrlDouble){motor->dhlm, motor->dllm};
  return 0;
}

rset motorRSET = {.number = RSETNUMBER,
                  .init_record = init_record,
                  .process = process,
                  .get_control_double = get_control_double};
epicsExportAddress(rset, motorRSET);
