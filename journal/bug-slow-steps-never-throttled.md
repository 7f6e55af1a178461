# Posts that were dear enough were never slowed

**Found by** a model reading the code.

**How it showed.** In tests, a group whose steps took 4 s fell ever further behind and no post was refused. Neither was any where the matchers managed 200 posts a second of 800.

**Cause.** A copy that does not move for 2.5 s was taken for frozen, and a fault must not refuse posts. And every gateway let 1,000 posts a second pass, whatever the copy's speed.

**Fix.** A copy that stands still twice without catching up between is timed over its steps, until it stands for twice as long as the last time. What passes beside a gateway's share is at most a fiftieth of the copy's speed.

**Tests.** `LagTest.aGroupWhoseStepsTakeSecondsIsOverloaded` and `ThrottleTest.postsThatAreMatchedByHundredsASecondAreSlowedToThat`.

**Cost.** Two stalls of all routers in a row can now slow posts, until the groups are within 3 s again.

**Left.** A step of over 5 s closes the matcher's links, and the gateway then times its copies afresh. A matcher that lags still narrows late and is sent more posts. That lowers what an overloaded cluster gets through,
but has a floor, since no matcher can be sent more than every post, and the valve goes by the speed that it measures. Raising the floor would be speed work.
