"""CT4: one upload has two verdicts at once. A retry is told `saved`, and an inquiry proves `refused`.

It is a token's second upload of the day, alone under its key in its hour. `control` has another phone upload in that
hour.
"""

from rig import DAY, Cluster, Handset, Way, main, save

from phone import tokens


def play(is_control):
    with Cluster(issuers=1) as s:
        s.set_up()
        s.arrive(0.01)
        token, second = save(s, 1)[0].sealed.token, Handset(s.site)
        s.arrive(1)
        save(s, int(is_control))
        with Way(s.site, s.fronts[0]) as way:
            now = int(s.clock.now())
            verified = second.verify(
                second.advance(way, now),
                way,
                now,
                lambda offer: tokens.picked_key(tokens.lot(token, now // DAY), offer.keys),
            )
            upload = second.seal(verified, second.count(verified), token)

            def send():
                return s.require("a receipt", lambda: upload.receipts.get(way.upload(upload.body)))

            first = send()
            s.arrive(3)
            rows = s.require("the hour is released", lambda: s.release(upload.slot))[1]
            proven = s.require(
                "a proof", lambda: (it := way.inquire(upload.body, second)) in ("saved", "refused", "closed") and it
            )
            retry = send()
        s.say(
            f"it was told `{first}`. Did it count? {second.sealed.serial in rows}. After "
            f"the close, an inquiry proves `{proven}`, and a retry is told `{retry}`"
        )
        return proven != retry


main(play)
